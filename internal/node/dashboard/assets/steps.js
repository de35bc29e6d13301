// The rollouts to show, and the nodes that have not confirmed the last step of each.

import { fetchJSON } from "./api.js";
import { callerRights, computeFleetPauseMs, fleetStatus, listSites, slowPauseMs } from "./cluster.js";
import { fetchUnconfirmedNodes } from "./confirmation.js";
import { Resource } from "./resource.js";

// An ended rollout is news for this long. `epilog rollout status` shows older ones.
const endedVisibleMs = 3_600_000;
// A long list takes long. This keeps it to a tenth of the time.
const pauseFactor = 9;
const maxStepsPerRefresh = 4;

/** @typedef {{key: string, index: number, prefix: string, sites: Set<string> | undefined}} Step */
/** @typedef {{unconfirmed?: Site[], error?: string}} StepResult The last result outlives a failed wait. */

/** @type {Resource<{items: Rollout[], ended: Rollout[]}>} */
export const rollouts = new Resource(
  // A scoped follower passes the request on, and its upstream may be of a release that refuses the parameter.
  () => fetchJSON("rollouts", { ended_within: `${endedVisibleMs}ms` }).catch((error) =>
    error.cause === "invalid_request" ? fetchJSON("rollouts") : Promise.reject(error)),
  (durationMs) => Math.max(slowPauseMs / 2, pauseFactor * durationMs),
);

/** @type {Resource<Map<string, StepResult>>} By the key of a step. */
export const stepConfirmations = new Resource(fetchConfirmations, () => computeFleetPauseMs());

/** Returns the rollouts in progress, the recently ended ones, and the older aborted ones that a node may serve. */
export function listVisibleRollouts() {
  const isVisible = (/** @type {Rollout} */ rollout) => {
    if (!rollout.end) return true;
    // An upstream of an earlier release sends no age, which leaves only the browser's clock.
    const { index, time, age_ms: reportedAgeMs } = rollout.end;
    const ageMs = reportedAgeMs ?? Date.now() - Date.parse(time);
    if (ageMs < endedVisibleMs) return true;
    if (rollout.state !== "aborted") return false;
    const [step] = listSteps(rollout);
    const unconfirmed = stepConfirmations.value?.get(step.key)?.unconfirmed;
    if (unconfirmed) return unconfirmed.length > 0;
    const servers = listStepNodes(step).flatMap((node) => [node, ...(node.followers ?? [])]);
    return servers.some((server) => mayHaveMissedEnd(server, index, ageMs));
  };
  return [...(rollouts.value?.items ?? []), ...(rollouts.value?.ended.filter(isVisible) ?? [])];
}

/**
 * Selects the old aborts that are worth a wait. Otherwise each new outage of a canary would bring back all of them.
 * @param {Site} server
 * @param {number} index of the abort
 * @param {number} ageMs of the abort
 */
function mayHaveMissedEnd(server, index, ageMs) {
  if (server.state === "unknown" || server.state === "expired") return false;
  const isLaterOutage = server.outage_dated && (server.failing_for_ms ?? 0) < ageMs - endedVisibleMs / 2;
  const hasStaleFile = server.report?.renderers?.some((renderer) => renderer.failure);
  return !isLaterOutage && (hasStaleFile || (server.report?.applied_index ?? 0) < index);
}

/**
 * Returns the end of rollout, or else its stages.
 * @param {Rollout} rollout
 * @returns {Step[]}
 */
function listSteps({ id, prefix, state, stages, end, other_sites: otherSites = [] }) {
  /** @type {(index: number, sites?: string[]) => Step} no sites stands for all */
  const buildStep = (index, sites) => ({
    // The sites of an ended rollout grow with each change of the roster, which brings no version back.
    key: JSON.stringify(end ? [id, index] : [id, index, sites]),
    index, prefix, sites: sites && new Set(sites),
  });
  if (!end) return stages.map((stage) => buildStep(stage.index, stage.sites));
  if (state !== "aborted") return [buildStep(end.index)];
  const stageSites = stages.flatMap((stage) => [...stage.sites, ...(stage.uncertain_sites ?? [])]);
  return [buildStep(end.index, [...stageSites, ...otherSites])];
}

/** @param {Step} step */
function listStepNodes({ sites }) {
  return listSites(fleetStatus).filter((node) => node.role !== "voter" && (sites?.has(node.site ?? node.name) ?? true));
}

/**
 * A node that has confirmed a step is not asked again: a later outage does not bring the previous version back.
 * @param {Step} step
 * @param {Site[] | undefined} unconfirmed the previous result
 * @returns {Promise<StepResult>}
 */
async function fetchStepResult(step, unconfirmed) {
  const pendingNames = unconfirmed && new Set(unconfirmed.map((node) => node.name));
  const pending = listStepNodes(step).filter((node) => pendingNames?.has(node.name) ?? true);
  // A token that may read only a part of the prefix may not name it, but may wait for every renderer.
  const isReadable = callerRights.value?.read_prefixes.some((granted) => step.prefix.startsWith(granted));
  try {
    const parameters = { render_prefix: isReadable ? step.prefix : "" };
    return { unconfirmed: await fetchUnconfirmedNodes(pending, step.index, parameters) };
  } catch (error) {
    return { unconfirmed, error: /** @type {Error} */ (error).message };
  }
}

async function fetchConfirmations() {
  const listed = [...(rollouts.value?.items ?? []), ...(rollouts.value?.ended ?? [])];
  const listedKeys = new Set(listed.flatMap(listSteps).map((step) => step.key));
  /** @type {Map<string, StepResult>} */
  const results = new Map([...(stepConfirmations.value ?? [])].filter(([key]) => listedKeys.has(key)));
  if (!fleetStatus.value || !callerRights.value) return results;
  // The waits run in turn, because the browser has few connections and the node's health needs one. A refresh takes
  // only a few, so that the steps of a dead site do not delay a new one. Those without a result go first, and then
  // the order of the map, to whose end each result moves.
  const order = [...results.keys()];
  const isPending = (/** @type {Step} */ step) => results.get(step.key)?.unconfirmed?.length !== 0;
  const steps = listVisibleRollouts().flatMap(listSteps).filter(isPending);
  steps.sort((a, b) => order.indexOf(a.key) - order.indexOf(b.key) || b.index - a.index);
  for (const step of steps.slice(0, maxStepsPerRefresh)) {
    const result = await fetchStepResult(step, results.get(step.key)?.unconfirmed);
    results.delete(step.key);
    results.set(step.key, result);
  }
  return results;
}

/**
 * Returns the names of the nodes and followers that have not confirmed the last step of rollout that concerns them.
 * @param {Rollout} rollout
 * @returns {{names: string[], isKnown: boolean, error: string}}
 */
export function describeConfirmation(rollout) {
  const results = listSteps(rollout).map((step) => stepConfirmations.value?.get(step.key));
  const names = results.flatMap((result) => result?.unconfirmed ?? []).flatMap((node) => {
    const followerNames = node.followers?.map((follower) => follower.name) ?? [];
    const isOnlyFollowers = followerNames.length > 0 && node.reason === node.follower_problem;
    return isOnlyFollowers ? followerNames : [node.name, ...followerNames];
  });
  const isKnown = results.every((result) => result?.unconfirmed);
  const error = results.find((result) => result?.error)?.error ?? (isKnown ? "" : fleetStatus.error);
  return { names, isKnown, error };
}

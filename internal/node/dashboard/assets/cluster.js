// The resources that several views share.

import { fetchJSON } from "./api.js";
import { Resource } from "./resource.js";

/** The pause between two requests that must show a failure within 3 s. */
const quickPauseMs = 250;
export const slowPauseMs = 2000;
// A fleet refresh makes the node call every site, so its pause grows with the fleet.
const pausePerSiteMs = 2;
// A hung request is repeated after this long, so that the page notices the node's return.
const statusTimeoutMs = 5000;

/** @type {Resource<NodeStatus>} */
export const nodeStatus = new Resource(
  () => fetchJSON("status", {}, { timeoutMs: statusTimeoutMs }),
  () => quickPauseMs,
  { isHealthSource: true },
);

/** @type {Resource<Fleet>} */
export const voterStatus = new Resource(
  () => fetchJSON("fleet/status", { reuse: "true", role: "voter" }),
  () => quickPauseMs,
  { isHealthSource: true },
);

/** @type {Resource<Fleet>} */
export const fleetStatus = new Resource(
  () => fetchJSON("fleet/status", { reuse: "true" }),
  () => computeFleetPauseMs(),
);

/** @returns {number} the pause between two requests that make the node call every site */
export function computeFleetPauseMs() {
  return Math.max(quickPauseMs, pausePerSiteMs * (fleetStatus.value?.sites.length ?? 0));
}

/** @type {Resource<{items: Freeze[]}>} */
export const freezes = new Resource(() => fetchJSON("freezes"), () => slowPauseMs);

/** @type {Resource<CallerRights>} */
export const callerRights = new Resource(() => fetchJSON("caller"), () => slowPauseMs);

/**
 * Returns the sites of fleet. Once the node is cut off, what it polled before proves nothing.
 * @param {Resource<Fleet>} fleet
 * @returns {Site[]}
 */
export function listSites(fleet) {
  const node = nodeStatus.value;
  const sites = fleet.value?.sites ?? [];
  if (!node?.cut_off_ms) return sites;
  return sites.map((site) =>
    site.name === node.name
      ? { ...site, state: "behind", reason: "cut off", failing_for_ms: node.staleness_ms ?? undefined, report: node }
      : { ...site, state: "unknown", reason: `${node.name} is cut off`, failing_for_ms: undefined },
  );
}

/**
 * Returns the report of a site that answers, and nothing for the last one of a site that does not.
 * @param {Site} site
 */
export function getLiveReport(site) {
  return site.state === "current" || site.state === "behind" ? site.report : undefined;
}

/**
 * Returns the state of a site with all its servers, as `epilog status` shows it.
 * @param {Site} site
 */
export function getOverallState(site) {
  return site.state === "current" && site.follower_problem ? "behind" : site.state;
}

/** @param {Site} site */
export function isFailing(site) {
  if (site.maintenance) return false;
  if (listFollowerProblems(site).length > 0) return true;
  return site.state === "behind" || site.state === "unreachable" || Boolean(getLiveReport(site)?.alarms);
}

/**
 * Returns what is wrong with the followers for which a site answers, beyond its own reason.
 * @param {Site} site
 */
export function listFollowerProblems(site) {
  const alarmed = site.followers?.filter((follower) => follower.state === "current") ?? [];
  return [
    ...(site.follower_problem && site.follower_problem !== site.reason ? [site.follower_problem] : []),
    ...alarmed.map((follower) => `${follower.name}: ${follower.report?.alarms?.join("; ") ?? "its disk fails"}`),
  ];
}

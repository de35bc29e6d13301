// What only some sites see: the rollouts with their stages and deadlines, and the overrides.

import { fetchJSON } from "./api.js";
import { slowPauseMs } from "./cluster.js";
import { createElement, getElement, setIdentity, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, formatTime } from "./format.js";
import { Resource } from "./resource.js";
import { createLink, createSiteLinks } from "./route.js";
import { describeConfirmation, listVisibleRollouts, rollouts, stepConfirmations } from "./steps.js";
import { formatKey, showKey, showText } from "./text.js";

const maxOverrideCount = 50;
const keysPerOverride = 3;
const maxValueLength = 80;
// A response with large values takes long. This keeps it to a tenth of the time.
const pauseFactor = 9;
const stateClasses = { active: "catching-up", finishing: "catching-up", finished: "fresh", aborted: "unreachable" };

/** @type {Resource<{items: Override[]}>} */
export const overrides = new Resource(
  () => fetchJSON("overrides", { limit: String(keysPerOverride) }),
  (durationMs) => Math.max(slowPauseMs, pauseFactor * durationMs),
);

export function renderRollouts() {
  rollouts.follow("");
  stepConfirmations.follow("");
  renderCard("rollouts", listVisibleRollouts().map(createRolloutRow), rollouts.error);
}

export function renderOverrides() {
  overrides.follow("");
  const items = overrides.value?.items ?? [];
  const rest = items.length - maxOverrideCount;
  const note = rest > 0 ? `And ${formatCount(rest)} more, which \`epilog override list\` shows.` : "";
  renderCard("overrides", items.slice(0, maxOverrideCount).map(createOverrideRow), overrides.error || note);
}

/**
 * Hides the card while it has nothing to say, as in most fleets most of the time.
 * @param {string} id
 * @param {HTMLElement[]} rows
 * @param {string} note
 */
function renderCard(id, rows, note) {
  getElement(`${id}-card`).hidden = rows.length === 0 && !note;
  updateChildren(id, note ? [...rows, createElement("p", "muted", note)] : rows);
}

/** @param {Rollout} rollout */
function createRolloutRow(rollout) {
  const { added, updated, deleted } = rollout.summary;
  const origin = [
    rollout.tag && `tag ${rollout.tag}`,
    `started by ${rollout.author}`,
    `${formatCount(added)} added, ${formatCount(updated)} updated, ${formatCount(deleted)} deleted`,
    `at ${formatCount(rollout.sites.length)} of ${formatQuantity(rollout.site_count, "site")}`,
  ];
  const heading = createElement(
    "div",
    "description",
    createElement("span", `badge ${stateClasses[rollout.state]}`, rollout.state),
    showKey(rollout.prefix),
    createElement("span", "muted", showText(origin.filter(Boolean).join(" · "))),
    createLink({ change: String(rollout.id) }, "number", `rollout ${rollout.id}`),
  );
  const stages = rollout.stages.map((stage, index) =>
    createElement("div", "effects stage", `Stage ${index + 1}`, ...stage.only.map(showKey),
      createElement("span", "", showText(describeStage(stage))), ...createStageSites(stage)),
  );
  const message = createElement("div", "message", showText(rollout.message ?? ""));
  const outcome = createElement("div", "message outcome", showText(describeOutcome(rollout)));
  const row = createElement("div", "row", heading, message, ...stages, outcome);
  /** @type {(className: string, label: string, sites: string[]) => void} */
  const appendSites = (className, label, sites) => {
    if (sites.length === 0) return;
    const text = createElement("span", className === "unconfirmed" ? "error" : "", label);
    row.append(createElement("div", `effects ${className}`, text, ...createSiteLinks(sites)));
  };
  appendSites("overridden", "An override hides a part at:", rollout.overridden?.sites ?? []);
  if (rollout.evidence) {
    const { sites, out_of_scope_sites: outOfScopeSites = [], temporary_keys: temporaryKeys = [] } = rollout.evidence;
    const servingSites = new Set(sites);
    appendSites("unserved", "Not served whole at:", rollout.sites.filter((site) => !servingSites.has(site)));
    appendSites("out-of-scope", "A part is outside the prefixes of:", outOfScopeSites);
    if (temporaryKeys.length > 0) {
      row.append(createElement("div", "effects temporary", "A temporary value hides:", ...temporaryKeys.map(showKey)));
    }
  }
  const { names, isKnown, error } = describeConfirmation(rollout);
  appendSites("unconfirmed", rollout.state === "aborted" ? "May still be served by:" : "Not confirmed by:", names);
  if (error) row.append(createElement("div", "effects error", showText(`Its sites cannot be asked: ${error}`)));
  else if (!isKnown) row.append(createElement("div", "effects", "Asking its sites."));
  return setIdentity(String(rollout.id), row);
}

/** @param {Rollout["stages"][number]} stage */
function createStageSites({ sites, uncertain_sites: uncertainSites }) {
  if (!uncertainSites) return createSiteLinks(sites);
  const label = createElement("span", "", "unknown, because changed on the roster since the end:");
  return [...(sites.length > 0 ? createSiteLinks(sites) : []), label, ...createSiteLinks(uncertainSites)];
}

/** @param {Rollout["stages"][number]} stage */
function describeStage({ author, message, time }) {
  return `${author ? `promoted by ${author} ` : ""}${message ? `(${message}) ` : ""}since ${formatTime(time)}:`;
}

/** @param {Rollout} rollout */
function describeOutcome({ state, end, revert_at: revertAt, revert_in_ms: revertInMs = 0 }) {
  if (end) {
    const verb = state === "aborted" ? "Aborted" : "Finished";
    return `${verb} by ${end.author}, ${formatTime(end.time)}${end.reason ? `: ${end.reason}` : ""}`;
  }
  // The node's figure is by the clock that decides. The browser's own clock may be wrong.
  const remainingMs = revertInMs - (performance.now() - rollouts.valueTimeMs);
  const remaining = remainingMs > 0 ? `Reverts in ${formatDuration(remainingMs)}` : "Is due to revert";
  return `${remaining} unless it is renewed or finished. Deadline: ${formatTime(revertAt ?? "")}`;
}

/** @param {Override} override */
function createOverrideRow(override) {
  const origin = `${formatQuantity(override.key_count, "key")} · by ${override.author} · ${formatTime(override.time)}`;
  const heading = createElement("div", "effects", ...override.only.map(showKey), ...createSiteLinks(override.sites),
    createElement("span", "", showText(origin)));
  const items = override.items.map((item) => {
    const value = item.value ?? `base64:${item.value_base64 ?? ""}`;
    const preview = value.length > maxValueLength ? `${value.slice(0, maxValueLength)}…` : value;
    return createElement("div", "effects", showKey(item.key ?? formatKey(item.key_base64 ?? "")), "=",
      createElement("code", "", showText(preview)));
  });
  if (override.has_more) items.push(createElement("div", "effects", "and more under", showKey(override.prefix)));
  const message = createElement("div", "message", showText(override.message ?? ""));
  const row = createElement("div", "row", heading, message, ...items);
  return setIdentity(JSON.stringify([override.only, override.prefix]), row);
}

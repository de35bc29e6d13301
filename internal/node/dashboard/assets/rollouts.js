// What only some sites see: the rollouts with their stages and deadlines, and the overrides.

import { fetchJSON } from "./api.js";
import { fleetStatus, listSites, slowPauseMs } from "./cluster.js";
import { createElement, getElement, setIdentity, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, formatTime } from "./format.js";
import { Resource } from "./resource.js";
import { createLink } from "./route.js";
import { formatKey, showKey, showText } from "./text.js";

const maxSiteCount = 20;
const maxOverrideCount = 50;
const keysPerOverride = 3;
const maxValueLength = 80;
// An ended rollout is news for this long. `epilog rollout status` shows older ones.
const endedVisibleMs = 3_600_000;
// A response with large values takes long. This keeps it to a tenth of the time.
const pauseFactor = 9;
const stateClasses = { active: "catching-up", finishing: "catching-up", finished: "fresh", aborted: "unreachable" };

/** @type {Resource<{items: Rollout[], ended: Rollout[]}>} */
const rollouts = new Resource(() => fetchJSON("rollouts"), () => slowPauseMs / 2);

/** @type {Resource<{items: Override[]}>} */
const overrides = new Resource(
  () => fetchJSON("overrides", { limit: String(keysPerOverride) }),
  (durationMs) => Math.max(slowPauseMs, pauseFactor * durationMs),
);

export function renderRollouts() {
  rollouts.follow("");
  const isRecent = (/** @type {Rollout} */ { end }) => Date.now() - Date.parse(end?.time ?? "") < endedVisibleMs;
  const shown = [...(rollouts.value?.items ?? []), ...(rollouts.value?.ended.filter(isRecent) ?? [])];
  const nodes = listSites(fleetStatus).filter((node) => node.role !== "voter" && !node.maintenance);
  renderCard("rollouts", shown.map((rollout) => createRolloutRow(rollout, nodes)), rollouts.error);
}

export function renderOverrides() {
  overrides.follow("");
  const items = overrides.value?.items ?? [];
  const rest = items.length - maxOverrideCount;
  const note = rest > 0 ? `And ${formatCount(rest)} more, which \`epilog override list\` shows.` : "";
  renderCard("overrides", items.slice(0, maxOverrideCount).map(createOverrideRow), overrides.error || note);
}

/**
 * Hides the card while it has no rows, as in most fleets most of the time.
 * @param {string} id
 * @param {HTMLElement[]} rows
 * @param {string} note
 */
function renderCard(id, rows, note) {
  getElement(`${id}-card`).hidden = rows.length === 0;
  updateChildren(id, note ? [...rows, createElement("p", "muted", note)] : rows);
}

/**
 * @param {Rollout} rollout
 * @param {Site[]} nodes
 */
function createRolloutRow(rollout, nodes) {
  const { added, updated, deleted } = rollout.summary;
  const origin = [
    rollout.tag && `tag ${rollout.tag}`,
    `by ${rollout.author}`,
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
      createElement("span", "", `since ${formatTime(stage.time)}:`), ...createSiteLinks(stage.sites)),
  );
  const message = createElement("div", "message", showText(rollout.message ?? ""));
  const outcome = createElement("div", "message outcome", showText(describeOutcome(rollout)));
  const row = createElement("div", "row", heading, message, ...stages, outcome);
  if (rollout.overridden) {
    row.append(createElement("div", "effects overridden", createElement("span", "", "An override hides a part at:"),
      ...createSiteLinks(rollout.overridden.sites)));
  }
  const unconfirmed = listUnconfirmedSites(rollout, nodes);
  if (unconfirmed.length > 0) {
    const label = rollout.state === "aborted" ? "May still be served by:" : "Not confirmed by:";
    row.append(createElement("div", "effects unconfirmed", createElement("span", "error", label),
      ...createSiteLinks(unconfirmed)));
  }
  return setIdentity(String(rollout.id), row);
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

/**
 * Returns the nodes that are not known to have the last step of rollout that concerns them.
 * @param {Rollout} rollout
 * @param {Site[]} nodes
 */
function listUnconfirmedSites(rollout, nodes) {
  const stageIndexes = new Map(rollout.stages.flatMap((stage) => stage.sites.map((site) => [site, stage.index])));
  const otherSites = new Set(rollout.other_sites);
  const isEverywhere = rollout.state === "finishing" || rollout.state === "finished";
  return nodes.filter((node) => {
    const site = node.site ?? node.name;
    const stageIndex = stageIndexes.get(site);
    const isConcerned = stageIndex !== undefined || isEverywhere || otherSites.has(site);
    // A node that does not answer has at least the index of its last report.
    const appliedIndex = node.report?.applied_index ?? 0;
    return isConcerned && node.state !== "unknown" && appliedIndex < (rollout.end?.index ?? stageIndex ?? 0);
  }).map((node) => node.name);
}

/** @param {string[]} names */
function createSiteLinks(names) {
  /** @type {HTMLElement[]} */
  const links = names.slice(0, maxSiteCount).map((name) => createLink({ filter: name }, "name", name));
  const rest = names.length - maxSiteCount;
  if (rest > 0) links.push(createElement("span", "", `and ${formatCount(rest)} more`));
  return names.length > 0 ? links : [createElement("span", "", "no site")];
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

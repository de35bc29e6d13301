// Says whether the page can be believed, and whether writes work: the badge, the banners and the tab's title.

import { fleetStatus, freezes, getLiveReport, isFailing, listSites, nodeStatus, voterStatus } from "./cluster.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatNote } from "./format.js";
import { showKey, showText } from "./text.js";

// A healthy node answers a status request from memory, so this is a round trip with much slack.
const silenceLimitMs = 1500;
const freshnessLimitMs = 3000;

/**
 * Returns what is wrong with the node that serves the page, if anything.
 * @returns {{label: string, headline: string, detail: string, isSilent?: boolean} | undefined}
 */
export function diagnoseNode() {
  const node = nodeStatus.value;
  const name = node?.name ?? "The node";
  const nowMs = performance.now();
  const sinceAnswerMs = nowMs - nodeStatus.valueTimeMs;
  const stalenessMs = node?.staleness_ms ?? node?.staleness_estimate_ms;
  const age = stalenessMs === undefined
    ? "The age of the data on this page is unknown."
    : `The data on this page is ${formatDuration(stalenessMs + sinceAnswerMs)} old.`;
  if (nodeStatus.error || nowMs - (nodeStatus.pendingSinceMs ?? nowMs) > silenceLimitMs) {
    const detail = `${age} Whether writes work is unknown; open another node. ${nodeStatus.error}`;
    const headline = `${name} has not answered for ${formatDuration(sinceAnswerMs)}.`;
    return { label: "No answer", headline, detail, isSilent: true };
  }
  if (node?.cut_off_ms) {
    const detail = `${age} It cannot tell the state of the other nodes. Cause: ${node.cut_off_cause}.`;
    return { label: "Cut off", headline: `${name} is cut off from every other node.`, detail };
  }
  if (node && !node.ready) {
    return { label: "Not ready", headline: `${name} refuses reads.`, detail: `Cause: ${node.not_ready_reason}.` };
  }
  if (node && (node.staleness_ms ?? Infinity) > freshnessLimitMs) {
    return { label: "Stale", headline: `No leader has recently confirmed the state of ${name}.`, detail: age };
  }
  return undefined;
}

/** Returns why writes are unavailable, or "". */
export function describeWriteOutage() {
  const writes = voterStatus.value?.writes;
  if (writes && !writes.available) return `${writes.message}.`;
  return nodeStatus.value?.cut_off_ms ? "Writes are unavailable at this node. They may work at other nodes." : "";
}

/**
 * @param {string} className
 * @param {Node | string} headline
 * @param {Node | string} detail
 */
function createBanner(className, headline, detail) {
  return createElement("div", `banner ${className}`, createElement("strong", "", headline), " ", detail);
}

/** @param {Freeze} freeze */
function createFreezeBanner({ prefix, ...note }) {
  const headline = prefix ? createElement("span", "", showKey(prefix), " is frozen.") : "Every key is frozen.";
  return createBanner("catching-up", headline, showText(formatNote(note)));
}

export function renderHealth() {
  const node = nodeStatus.value;
  const problem = diagnoseNode();
  const writeOutage = problem?.isSilent ? "" : describeWriteOutage();
  const frozen = freezes.value?.items ?? [];
  const banners = frozen.map(createFreezeBanner);
  const admission = listSites(voterStatus).map((voter) => getLiveReport(voter)?.admission).find(Boolean);
  if (admission?.is_limiting) {
    const limit = `The leader admits up to ${admission.write_limit.toFixed(1)} times the rated load.`;
    banners.unshift(createBanner("stale", `${admission.slowest_site} limits the rate of writes.`, limit));
  }
  if (fleetStatus.error && !problem) {
    const age = `The sites were last polled ${formatDuration(performance.now() - fleetStatus.valueTimeMs)} ago.`;
    banners.unshift(createBanner("stale", fleetStatus.value ? age : "The sites cannot be polled.", fleetStatus.error));
  }
  const pinned = problem ? [createBanner("unreachable", problem.headline, problem.detail)] : [];
  if (writeOutage) pinned.push(createBanner("unreachable", writeOutage, ""));
  if (pinned.length > 0) banners.unshift(createElement("div", "pinned", ...pinned));
  updateChildren("banners", banners);

  const label = problem?.label ?? (writeOutage && "No writes");
  getElement("dashboard").classList.toggle("outdated", Boolean(problem?.isSilent));
  getElement("connection").className = `badge ${label ? "unreachable" : node ? "fresh" : ""}`;
  updateChildren("connection", [label || (node ? "Live" : "Connecting")]);
  updateChildren("node", node ? [`${node.name} · ${node.version}`] : []);

  const failingCount = listSites(fleetStatus).filter(isFailing).length;
  const summary = label || (failingCount > 0 && `${formatCount(failingCount)} failing`);
  document.title = [summary, frozen.length > 0 && "Frozen", node?.name, "Epilog"].filter(Boolean).join(" · ");
}

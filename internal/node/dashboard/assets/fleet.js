// The summary, the voters, and the nodes that need attention.

import {
  fleetStatus, getLiveReport, getOverallState, isFailing, listFollowerProblems, listSites, nodeStatus, voterStatus,
} from "./cluster.js";
import { createElement, setIdentity, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatNote, formatQuantity } from "./format.js";
import { describeWriteOutage, diagnoseNode } from "./health.js";
import { createLink, getParameter } from "./route.js";
import { classifySite, createSiteFilter } from "./sites.js";
import { showText } from "./text.js";

const rateWindowMs = 5000;

/** @type {{history: number, index: number, timeMs: number}[]} The node's recent positions, oldest first. */
let samples = [];

/** Returns the commits that the node has recently applied per second, if that is known. */
function measureCommitRate() {
  const { value: node, valueTimeMs: timeMs } = nodeStatus;
  if (!node) return undefined;
  const newest = { history: node.history, index: node.applied_index, timeMs };
  samples = samples.filter((sample) => sample.history === newest.history && sample.index <= newest.index);
  samples = [...samples.filter((sample) => sample.timeMs < timeMs && sample.timeMs > timeMs - rateWindowMs), newest];
  const elapsedMs = timeMs - samples[0].timeMs;
  return elapsedMs < 1000 ? undefined : (1000 * (newest.index - samples[0].index)) / elapsedMs;
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} note
 * @param {string} [className]
 */
function createTile(label, value, note, className = "") {
  const [above, below] = [label, note].map((text) => createElement("div", "muted small", text));
  return createElement("div", "card", above, createElement("strong", className, value), below);
}

function createWritesTile() {
  const writes = voterStatus.value?.writes;
  if (diagnoseNode()?.isSilent) return createTile("Writes", "Unknown", "This node does not answer");
  if (nodeStatus.value?.cut_off_ms) return createTile("Writes", "Unavailable", "This node is cut off", "error");
  if (!writes || voterStatus.error) return createTile("Writes", "Unknown", "The voters have not been polled");
  const note = `${writes.reachable_voters} of ${writes.voter_count} voters reachable, ${writes.needed_voters} needed`;
  return createTile("Writes", writes.available ? "Available" : "Unavailable", note, writes.available ? "" : "error");
}

/**
 * Returns one state for each site. A site whose nodes differ in their states is behind.
 * @param {Site[]} nodes
 */
function listSiteStates(nodes) {
  /** @type {Map<string, string>} */
  const states = new Map();
  for (const node of nodes.filter(({ role }) => role !== "voter")) {
    const [site, state] = [node.site ?? node.name, getOverallState(node)];
    states.set(site, (states.get(site) ?? state) === state ? state : "behind");
  }
  return [...states.values()];
}

/** @param {Site[]} sites */
function createSiteTiles(sites) {
  if (sites.length === 0 || sites.some((site) => site.state === "unknown")) {
    const note = sites.length > 0 ? "No other node answers" : "The sites have not been polled";
    return ["Sites current", "Median staleness"].map((label) => createTile(label, "Unknown", note));
  }
  const active = sites.filter((site) => !site.maintenance);
  const states = listSiteStates(active);
  const maintenanceCount = sites.length - active.length;
  const maintenance = maintenanceCount > 0 ? `, ${formatCount(maintenanceCount)} in maintenance` : "";
  const [current, behind, unreachable] = ["current", "behind", "unreachable"].map((state) =>
    formatCount(states.filter((actual) => actual === state).length),
  );
  const staleness = Float64Array.from(active.filter(getLiveReport), (site) => site.staleness_ms ?? Infinity).sort();
  const [median, worst] = [staleness.length / 2, -1].map((position) => formatDuration(staleness.at(position)));
  return [
    createTile("Sites current", `${current} of ${formatCount(states.length)}`,
      `${behind} behind, ${unreachable} unreachable${maintenance}`),
    createTile("Median staleness", median, `Worst node that answers: ${worst}`),
  ];
}

export function renderSummary() {
  const rate = measureCommitRate();
  let note = rate === undefined ? "Measuring the rate" : `${formatQuantity(Math.round(rate), "commit")} per second`;
  const guaranteed = voterStatus.value?.guaranteed_rate;
  if (guaranteed) {
    const changes = formatQuantity(guaranteed.changes_per_second, "change");
    note += `; ${changes} and ${formatBytes(guaranteed.bytes_per_second)} are guaranteed`;
  }
  const indexTile = createTile("Index at this node", String(nodeStatus.value?.applied_index ?? "Unknown"), note);
  updateChildren("summary", [createWritesTile(), ...createSiteTiles(listSites(fleetStatus)), indexTile]);
}

/**
 * @param {Site} site
 * @param {...Node} columns
 */
function createSiteRow(site, ...columns) {
  const marker = createElement("span", `cell ${classifySite(site)}`);
  const name = createLink({ site: site.name }, "name", site.name);
  return setIdentity(site.name, createElement("div", "row", marker, name, ...columns));
}

export function renderVoters() {
  const voters = listSites(voterStatus);
  const leader = describeWriteOutage() ? undefined : voters.find((voter) => voter.name === voterStatus.value?.leader);
  updateChildren("term", [leader ? `Term ${leader.report?.term ?? nodeStatus.value?.term}` : "No leader is known"]);
  const rows = voters.map((voter) => {
    const report = getLiveReport(voter);
    const state = createElement("span", "muted number", report ? formatDuration(report.staleness_ms) : voter.state);
    if (voter === leader) state.prepend(createElement("span", "badge fresh", "Leader"));
    return createSiteRow(voter, createElement("span", "muted", showText(voter.region ?? "")), state);
  });
  updateChildren("voters", rows, voterStatus.error || "Polling the voters.");
}

export function renderProblems() {
  const sites = listSites(fleetStatus);
  const problems = sites.filter((site) => isFailing(site) || site.maintenance);
  const shown = problems.filter(createSiteFilter());
  shown.sort((a, b) => Number(Boolean(a.maintenance)) - Number(Boolean(b.maintenance)));
  const isFiltered = Boolean(getParameter("filter")) && problems.length > 0;
  const total = formatQuantity(problems.length, "node");
  updateChildren("problem-count", [isFiltered ? `${formatCount(shown.length)} of ${total}` : total]);
  const rows = shown.map((site) => createSiteRow(site, createDuration(site), createProblemDescription(site)));
  const emptyText = sites.length === 0 ? "The sites have not been polled." : "Every node is current.";
  updateChildren("problems", rows, isFiltered ? "None matches the filter." : emptyText);
}

/** @param {Site} site */
function createDuration(site) {
  const durationMs = site.failing_for_ms && formatDuration(site.failing_for_ms);
  const qualifier = site.outage_dated ? "about" : "at least";
  const text = site.state === "unreachable" ? `for ${qualifier} ${durationMs}` : `${durationMs} behind`;
  return createElement("span", "muted number", durationMs ? text : "");
}

/** @param {Site} site */
function createProblemDescription(site) {
  const report = getLiveReport(site);
  const description = createElement("span", "description muted");
  if (site.maintenance) description.append(createElement("span", "badge", "In maintenance"));
  const transfer = report?.catchup;
  if (!transfer?.total_bytes || report?.disk.error || report?.link?.losing_for_ms) {
    const causes = [
      formatNote(site.maintenance_note), site.reason, ...(report?.alarms ?? []), ...listFollowerProblems(site),
    ].filter(Boolean);
    description.append(createElement("span", "", showText(causes.join("; ") || site.state)));
    return description;
  }
  const bar = createElement("progress", "");
  bar.value = transfer.done_bytes / transfer.total_bytes;
  const [done, total, rate] = [transfer.done_bytes, transfer.total_bytes, transfer.bytes_per_second].map(formatBytes);
  const timeLeft = transfer.seconds_left > 0 ? `, ${formatDuration(1000 * transfer.seconds_left)} left` : "";
  description.append(bar, `${transfer.phase}: ${done} of ${total} at ${rate}/s${timeLeft}`);
  return description;
}

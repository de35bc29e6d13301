// The summary, the voters, and the nodes that need attention.

import { fetchJSON } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { classifySite, createSiteButton, renderSites } from "./sites.js";

const maxProblemCount = 8;

/** @type {{history: number, index: number, timeMs: number} | undefined} */
let previousSample;

export async function refreshFleet() {
  /** @type {NodeStatus} */
  const status = await fetchJSON("status");
  const commitRate = measureCommitRate(status);
  /** @type {Fleet} */
  const fleet = await fetchJSON("fleet/status");
  getElement("node").textContent = `${status.name} · ${status.version}`;
  const voters = fleet.sites.filter((site) => site.role === "voter");
  // The last report of an unreachable voter may still claim the leadership.
  const leader = voters.find((voter) => voter.state !== "unreachable" && voter.report?.is_leader);
  renderSummary(fleet, voters, leader, commitRate);
  renderVoters(voters, leader);
  renderProblems(fleet.sites);
  renderSites(fleet.sites);
}

/**
 * Returns the commits per second since the previous call, if that is known.
 * @param {NodeStatus} status
 */
function measureCommitRate(status) {
  const earlier = previousSample;
  previousSample = { history: status.history, index: status.applied_index, timeMs: performance.now() };
  if (earlier?.history !== status.history || earlier.index > status.applied_index) return undefined;
  return (1000 * (status.applied_index - earlier.index)) / (previousSample.timeMs - earlier.timeMs);
}

/**
 * @param {Site[]} sites
 * @param {Site["state"]} state
 */
function countSites(sites, state) {
  return formatCount(sites.filter((site) => site.state === state).length);
}

/**
 * @param {Fleet} fleet
 * @param {Site[]} voters
 * @param {Site | undefined} leader
 * @param {number | undefined} commitRate
 */
function renderSummary(fleet, voters, leader, commitRate) {
  const replicas = fleet.sites.filter((site) => site.role === "replica");
  const reachable = fleet.sites.filter((site) => site.state !== "unreachable");
  const staleness = Float64Array.from(reachable, (site) => site.report?.staleness_ms ?? Infinity).sort();
  const tiles = [
    ["Leader", leader?.name ?? "None", `${countSites(voters, "current")} of ${voters.length} voters current`],
    [
      "Sites current",
      `${countSites(replicas, "current")} of ${formatCount(replicas.length)}`,
      `${countSites(replicas, "behind")} behind, ${countSites(replicas, "unreachable")} unreachable`,
    ],
    ["Median staleness", formatDuration(staleness.at(staleness.length / 2)), `Worst reachable node: ${formatDuration(staleness.at(-1))}`],
    ["Commit index", String(fleet.index), commitRate === undefined ? "Measuring the rate" : `${formatCount(commitRate)} commits per second`],
  ].map(([label, value, note]) =>
    createElement("div", "card", createElement("div", "muted small", label), createElement("strong", "clipped", value), createElement("div", "muted small", note)),
  );
  tiles[0].classList.toggle("error", !leader);
  updateChildren("summary", tiles);
}

/**
 * @param {Site} site
 * @param {...Node} columns
 */
function createSiteRow(site, ...columns) {
  return createElement("div", "row", createElement("span", `cell ${classifySite(site)}`), createSiteButton(site, "link clipped", site.name), ...columns);
}

/**
 * @param {Site[]} voters
 * @param {Site | undefined} leader
 */
function renderVoters(voters, leader) {
  getElement("term").textContent = leader ? `Term ${leader.report?.term}` : "No reachable leader";
  const rows = voters.map((voter) =>
    createSiteRow(
      voter,
      createElement("span", "muted clipped", voter.region ?? ""),
      voter === leader ? createElement("span", "badge fresh", "Leader") : createElement("span", ""),
      createElement("span", "muted number", voter.state === "unreachable" ? "no reply" : formatDuration(voter.report?.staleness_ms)),
    ),
  );
  updateChildren("voters", rows);
}

/** @param {Site[]} sites */
function renderProblems(sites) {
  const problems = sites.filter((site) => site.state !== "current" || site.report?.alarms);
  getElement("problem-count").textContent = problems.length > maxProblemCount ? `First ${maxProblemCount} of ${formatCount(problems.length)}` : "";
  const rows = problems.slice(0, maxProblemCount).map((site) => createSiteRow(site, createProblemDescription(site)));
  updateChildren("problems", rows, "Every node is current.");
}

/** @param {Site} site */
function createProblemDescription({ state, reason, report }) {
  const transfer = report?.catchup;
  if (state === "unreachable" || !transfer?.total_bytes || report?.disk.error) {
    return createElement("span", "muted", [reason, ...(report?.alarms ?? [])].filter(Boolean).join("; "));
  }
  const bar = createElement("progress", "");
  bar.value = transfer.done_bytes / transfer.total_bytes;
  const amount = `${formatBytes(transfer.done_bytes)} of ${formatBytes(transfer.total_bytes)} at ${formatBytes(transfer.bytes_per_second)}/s`;
  const timeLeft = transfer.seconds_left > 0 ? `, ${formatDuration(1000 * transfer.seconds_left)} left` : "";
  return createElement("span", "transfer muted", bar, `${transfer.phase}: ${amount}${timeLeft}`);
}

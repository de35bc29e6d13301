// Who changed what under the browsed prefix, when and why, and how many nodes have it.

import { fetchJSON } from "./api.js";
import { fleetStatus, getLiveReport, listSites, nodeStatus, slowPauseMs } from "./cluster.js";
import { createElement, setIdentity, updateChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime } from "./format.js";
import { explainMissingPrefix, getReadablePrefix } from "./keys.js";
import { Resource } from "./resource.js";
import { createButtonLink, createLink, getParameter } from "./route.js";
import { showKey, showText } from "./text.js";

const changesPerPage = 10;
// The node's limit on the keys of one page.
const maxKeyCount = 5000;
// The history of a quiet prefix reads the whole log. This keeps it to a tenth of a core.
const pauseFactor = 9;

/** @returns {Promise<HistoryPage & {nodeIndex?: number}>} */
async function fetchHistory() {
  const [nodeIndex, change] = [nodeStatus.value?.applied_index, getParameter("change")];
  const index = change ?? getParameter("until") ?? "";
  const previous = changePage.value;
  const isPast = index !== "" && Number(index) <= (previous?.nodeIndex ?? 0);
  if (previous && (isPast || previous.nodeIndex === nodeIndex)) return previous;
  /** @type {Record<string, string>} */
  const limits = change ? { limit: "1", key_limit: String(maxKeyCount) } : { limit: String(changesPerPage) };
  const parameters = { prefix: getReadablePrefix() ?? "", index, count_deleted: "true", ...limits };
  return { ...(await fetchJSON("history", parameters)), nodeIndex };
}

/** @type {Resource<HistoryPage & {nodeIndex?: number}>} */
const changePage = new Resource(fetchHistory, (durationMs) => Math.max(slowPauseMs / 2, pauseFactor * durationMs));

export function renderChanges() {
  const [prefix, until, change] = [getReadablePrefix(), getParameter("until"), getParameter("change")];
  changePage.follow(prefix === undefined ? undefined : JSON.stringify([prefix, until, change]));
  const page = changePage.value;
  updateChildren("changes-prefix", prefix ? [showKey(prefix)] : []);
  updateChildren("change-pages", [
    createButtonLink("Newest", (until !== null || change !== null) && { until: null, change: null }),
    createButtonLink("Older", page?.next_index ? { until: String(page.next_index), change: null } : undefined),
  ]);
  const sites = listSites(fleetStatus);
  const rows = page?.entries.map((entry) => createChangeRow(entry, sites)) ?? [];
  const note = prefix === undefined ? explainMissingPrefix() : changePage.error || describeLimits(page);
  updateChildren("changes", note ? [...rows, createElement("p", "muted", note)] : rows);
}

/**
 * Returns what page leaves unknown, or "".
 * @param {HistoryPage | undefined} page
 */
function describeLimits(page) {
  if (!page) return "Loading.";
  if (page.compacted_index) {
    return `The log up to index ${page.compacted_index} is no longer retained. Up to there, only the kept versions ` +
      "of rule sets are listed, and other changes are no longer known.";
  }
  if (page.entries.length > 0) return "";
  return page.next_index ? `No change after index ${page.next_index} has this prefix.` : "No change has this prefix.";
}

/**
 * @param {HistoryEntry} entry
 * @param {Site[]} sites
 */
function createChangeRow(entry, sites) {
  const origin = [
    entry.author || "the cluster",
    entry.override && "override",
    entry.tag && `tag ${entry.tag}`,
    entry.restored_index && `rollback to index ${entry.restored_index}`,
    formatTime(entry.time),
  ];
  const confirmedCount = sites.filter((site) => (getLiveReport(site)?.applied_index ?? 0) >= entry.index).length;
  const confirmation = `confirmed by ${formatCount(confirmedCount)} of ${formatQuantity(sites.length, "node")}`;
  const isPolled = sites.length > 0 && !sites.some((site) => site.state === "unknown");
  const heading = createElement(
    "div",
    "heading muted small",
    createElement("span", "", showText(origin.filter(Boolean).join(" · "))),
    createElement("span", "confirmation", isPolled ? confirmation : ""),
    createLink({ change: String(entry.index) }, "number", `index ${entry.index}`),
  );
  const message = createElement("div", "message", showText(entry.message ?? ""));
  return setIdentity(String(entry.index), createElement("div", "row", heading, message, ...createEffects(entry)));
}

/** @param {HistoryEntry} entry */
function createEffects(entry) {
  const ranges = entry.deleted_ranges ?? [];
  const lines = ranges.map(createRangeLine);
  const moreRanges = entry.delete_range_count - ranges.length;
  if (moreRanges > 0) lines.push(createElement("div", "effects", `and ${formatQuantity(moreRanges, "more range")}`));
  const counts = Object.entries({ put: entry.put_count, deleted: entry.delete_count }).filter(([, count]) => count > 0);
  if (counts.length === 0) return lines;
  // The keys of an entry include the start of each range.
  const keys = [...entry.keys];
  for (const { start } of ranges) if (keys.includes(start)) keys.splice(keys.indexOf(start), 1);
  const summary = counts.map(([verb, count]) => `${formatQuantity(count, "key")} ${verb}`).join(", ");
  const line = createElement("div", "effects", `${summary}:`, ...keys.map(showKey));
  const omittedCount = entry.put_count + entry.delete_count - keys.length;
  if (omittedCount > 0) {
    const label = `and ${formatCount(omittedCount)} more`;
    line.append(getParameter("change") ? label : createLink({ change: String(entry.index) }, "", label));
  }
  return [...lines, line];
}

/** @param {DeletedRange} range */
function createRangeLine({ start, end, is_prefix: isPrefix, key_count: keyCount }) {
  const amount = keyCount === undefined ? "Every key" : formatQuantity(keyCount, "key");
  const upperBound = end ? ["up to ", showKey(end)] : ["on"];
  const bounds = isPrefix ? ["under ", showKey(start)] : ["from ", showKey(start), ...upperBound];
  return createElement("div", "effects", `${amount} deleted `, ...(start || end ? bounds : ["from the store"]));
}

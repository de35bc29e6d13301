// Who changed what under the browsed prefix, when and why, and how many nodes have it.

import { fetchJSON } from "./api.js";
import { computeFleetPauseMs, fleetStatus, listSites, nodeStatus, slowPauseMs } from "./cluster.js";
import { fetchUnconfirmedNodes, hasConfirmedIndex, hasFollowers } from "./confirmation.js";
import { createElement, holdHeight, setIdentity, updateChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime } from "./format.js";
import { explainMissingPrefix, getReadablePrefix } from "./keys.js";
import { Resource } from "./resource.js";
import { overrides } from "./rollouts.js";
import { createButtonLink, createLink, createSiteLinks, getParameter } from "./route.js";
import { formatKey, showKey, showText } from "./text.js";

const changesPerPage = 10;
// The node's limit on the keys of one page.
const maxKeyCount = 5000;
// The history of a quiet prefix reads the whole log. This keeps it to a tenth of a core.
const pauseFactor = 9;

/** @returns {Promise<HistoryPage & {nodeIndex?: number, overrideVersion?: string}>} */
async function fetchHistory() {
  const [nodeIndex, change] = [nodeStatus.value?.applied_index, getParameter("change")];
  const index = change ?? getParameter("until") ?? "";
  // The overrides and their sites decide what a past change has left hidden.
  const overrideVersion = JSON.stringify(overrides.value?.items.map((item) => [item.index, item.sites]) ?? []);
  const previous = changePage.value?.overrideVersion === overrideVersion ? changePage.value : undefined;
  const isPast = index !== "" && Number(index) <= (previous?.nodeIndex ?? 0);
  if (previous && (isPast || previous.nodeIndex === nodeIndex)) return previous;
  // The node would wait for an index that it lacks.
  if (change && Number(change) > (nodeIndex ?? 0)) return { entries: [], nodeIndex };
  /** @type {Record<string, string>} */
  const limits = change ? { limit: "1", key_limit: String(maxKeyCount) } : { limit: String(changesPerPage) };
  const parameters = { prefix: getReadablePrefix() ?? "", index, count_deleted: "true", ...limits };
  return { ...(await fetchJSON("history", parameters)), nodeIndex, overrideVersion };
}

/** @type {Resource<HistoryPage & {nodeIndex?: number, overrideVersion?: string}>} */
const changePage = new Resource(fetchHistory, (durationMs) => Math.max(slowPauseMs / 2, pauseFactor * durationMs));

/** @type {Resource<{index: number, unconfirmed: Map<string, Site>} | undefined>} For the page's newest change. */
const followerWait = new Resource(async () => {
  const [index, previous] = [changePage.value?.entries.at(0)?.index, followerWait.value];
  const nodes = listSites(fleetStatus).filter(hasFollowers);
  const isSettled = previous && previous.index === index && previous.unconfirmed.size === 0;
  if (!index || nodes.length === 0 || isSettled) return previous;
  const unconfirmed = await fetchUnconfirmedNodes(nodes, index);
  return { index, unconfirmed: new Map(unconfirmed.map((node) => [node.name, node])) };
}, computeFleetPauseMs);

export function renderChanges() {
  followerWait.follow("");
  const [prefix, until, change] = [getReadablePrefix(), getParameter("until"), getParameter("change")];
  changePage.follow(prefix === undefined ? undefined : JSON.stringify([prefix, until, change]));
  holdHeight("changes", changePage.isLoading);
  const page = changePage.value;
  updateChildren("changes-prefix", prefix ? [showKey(prefix)] : []);
  updateChildren("change-pages", [
    createButtonLink("Newest", (until !== null || change !== null) && { until: null, change: null }),
    createButtonLink("Older", page?.next_index ? { until: String(page.next_index), change: null } : undefined),
  ]);
  const sites = listSites(fleetStatus);
  // For an index that changed nothing here, the node returns the next older change.
  const entries = page?.entries.filter((entry) => !change || entry.index === Number(change)) ?? [];
  const rows = entries.map((entry) => createChangeRow(entry, sites));
  const limits = page && change && !entries[0] ? explainMissingChange(page, Number(change)) : describeLimits(page);
  const note = prefix === undefined ? explainMissingPrefix() : changePage.error || limits;
  updateChildren("changes", note ? [...rows, createElement("p", "muted", note)] : rows);
}

/**
 * @param {HistoryPage & {nodeIndex?: number}} page
 * @param {number} index
 */
function explainMissingChange(page, index) {
  if (page.nodeIndex === undefined) return "Loading.";
  if (index > page.nodeIndex) return `This node does not have index ${index}. It is at index ${page.nodeIndex}.`;
  if (index <= (page.compacted_index ?? 0)) return `This node no longer retains the change at index ${index}.`;
  return `Index ${index} changed no key with this prefix.`;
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
  const confirmedCount = sites.filter((site) => hasConfirmedIndex(site, entry.index, followerWait.value)).length;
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
  const row = createElement("div", "row", heading, message, ...createEffects(entry));
  if (entry.overridden) {
    row.append(createElement("div", "effects overridden", createElement("span", "error", "An override hides"),
      ...entry.overridden.keys.map(showKey), "at:", ...createSiteLinks(entry.overridden.sites)));
  }
  return setIdentity(String(entry.index), row);
}

/** @param {HistoryEntry} entry */
function createEffects(entry) {
  const ranges = entry.deleted_ranges ?? [];
  const lines = ranges.map(createRangeLine);
  for (const { action, prefix, detail } of entry.overlays ?? []) {
    lines.push(createElement("div", "effects", action, showKey(prefix), showText(detail ?? "")));
  }
  const moreRanges = entry.delete_range_count - ranges.length;
  if (moreRanges > 0) lines.push(createElement("div", "effects", `and ${formatQuantity(moreRanges, "more range")}`));
  const { put_count: putCount, delete_count: deleteCount } = entry;
  const [puts, deletions] = [`${formatQuantity(putCount, "key")} put`, `${formatQuantity(deleteCount, "key")} deleted`];
  const keys = entry.keys ?? entry.keys_base64?.map(formatKey) ?? [];
  if (!entry.key_ops && putCount > 0 && deleteCount > 0) {
    const summary = `${puts}, ${deletions}. Which is which is no longer known`;
    return [...lines, createKeyLine(entry, summary, keys, putCount + deleteCount)];
  }
  const selectKeys = (/** @type {string} */ op) => keys.filter((_, i) => (entry.key_ops?.[i] ?? op) === op);
  if (putCount > 0) lines.push(createKeyLine(entry, puts, selectKeys("put"), putCount));
  if (deleteCount > 0) lines.push(createKeyLine(entry, deletions, selectKeys("delete"), deleteCount));
  return lines;
}

/**
 * @param {HistoryEntry} entry
 * @param {string} summary
 * @param {string[]} keys the first of keyCount
 * @param {number} keyCount
 */
function createKeyLine(entry, summary, keys, keyCount) {
  const line = createElement("div", "effects", `${summary}:`, ...keys.map(showKey));
  if (keyCount > keys.length) {
    const label = keys.length > 0 ? `and ${formatCount(keyCount - keys.length)} more` : "not listed";
    line.append(getParameter("change") ? label : createLink({ change: String(entry.index) }, "", label));
  }
  return line;
}

/** @param {DeletedRange} range */
function createRangeLine(range) {
  const { is_prefix: isPrefix, key_count: keyCount } = range;
  const start = range.start ?? formatKey(range.start_base64 ?? "");
  const end = range.end ?? formatKey(range.end_base64 ?? "");
  const amount = keyCount === undefined ? "Every key" : formatQuantity(keyCount, "key");
  const upperBound = end ? ["up to ", showKey(end)] : ["on"];
  const bounds = isPrefix ? ["under ", showKey(start)] : ["from ", showKey(start), ...upperBound];
  return createElement("div", "effects", `${amount} deleted `, ...(start || end ? bounds : ["from the store"]));
}

// The key browser and the recent changes, both under one prefix.

import { describeError, fetchJSON } from "./api.js";
import { createElement, escapeInvisible, getElement, getInput, updateChildren } from "./dom.js";
import { formatCount, formatTime, truncateText } from "./format.js";

const keysPerPage = 10;
const changeCount = 6;
// A value can have 16 MiB, which would take the browser seconds to lay out.
const maxPreviewLength = 200;
const maxValueLength = 20_000;

let prefix = "";
let nextCursor = "";
/** Numbers the scans, so that a slow response cannot replace a newer one. */
let scanNumber = 0;

export function getPrefix() {
  return prefix;
}

export function initializeKeyBrowser() {
  getElement("key-search").addEventListener("submit", (event) => {
    event.preventDefault();
    prefix = getInput("prefix").value;
    loadKeys("");
    refreshChanges().catch((error) => showChangesError(describeError(error)));
  });
  getElement("next-keys").addEventListener("click", () => loadKeys(nextCursor));
  loadKeys("");
}

/** @param {string} cursor empty for the first page */
async function loadKeys(cursor) {
  const number = ++scanNumber;
  /** @type {ScanPage} */
  let page = { index: 0, items: [] };
  let emptyText = "No key has this prefix.";
  try {
    page = await fetchJSON("scan", { prefix, cursor, limit: String(keysPerPage) });
  } catch (error) {
    emptyText = describeError(error);
  }
  if (number !== scanNumber) return;
  nextCursor = page.cursor ?? "";
  getElement("next-keys").toggleAttribute("disabled", !nextCursor);
  getElement("key-index").textContent = page.index ? `At index ${page.index}` : "";
  updateChildren("keys", page.items.map(createKeyRow), emptyText);
}

/** @param {Item} item */
function createKeyRow(item) {
  const key = item.key ?? `(base64) ${item.key_base64}`;
  const value = item.value ?? `(base64) ${item.value_base64}`;
  const summary = createElement(
    "summary",
    "row",
    createElement("code", "clipped", key),
    createElement("code", "clipped muted", truncateText(value, maxPreviewLength)),
    createElement("span", "muted small number", String(item.mod_index)),
  );
  const expiry = item.expires_at ? `, expires ${formatTime(item.expires_at)}` : "";
  const description = createElement("p", "muted small", `${key}: modified at index ${item.mod_index}${expiry}`);
  return createElement("details", "", summary, description, createElement("pre", "", truncateText(value, maxValueLength)));
}

export async function refreshChanges() {
  const requestedPrefix = prefix;
  /** @type {HistoryPage} */
  const page = await fetchJSON("history", { prefix, limit: String(changeCount) });
  if (requestedPrefix !== prefix) return;
  getElement("changes-prefix").textContent = escapeInvisible(prefix);
  updateChildren("changes", page.entries.map(createChangeRow), "No recent change has this prefix.");
}

/** @param {string} message */
export function showChangesError(message) {
  updateChildren("changes", [], message);
}

/** @param {HistoryEntry} entry */
function createChangeRow(entry) {
  const counts = Object.entries({ put: entry.put_count, deleted: entry.delete_count, "deleted by range": entry.delete_range_count })
    .filter(([, count]) => count > 0)
    .map(([label, count]) => `${formatCount(count)} ${label}`);
  return createElement(
    "div",
    "row",
    entry.message ? createElement("span", "clipped", entry.message) : createElement("code", "clipped", entry.keys.join(", ")),
    createElement("span", "muted small number", counts.join(", ")),
    createElement("span", "muted small clipped", [entry.author, entry.override && "override", formatTime(entry.time)].filter(Boolean).join(" · ")),
    createElement("span", "muted small number", String(entry.index)),
  );
}

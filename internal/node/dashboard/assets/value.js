// The whole value of the selected key: in parts to read, and as a file.

import { encodeParameter, fetchJSON } from "./api.js";
import { slowPauseMs } from "./cluster.js";
import { createElement, getElement, holdHeight, updateChildren } from "./dom.js";
import { formatBytes, formatTime } from "./format.js";
import { describeSite } from "./keys.js";
import { Resource } from "./resource.js";
import { createButtonLink, getParameter } from "./route.js";
import { decodeBase64, findCharacterStart, findPartOffsets, parseKey, showKey, showText } from "./text.js";

/** @typedef {{item: Item, size: number, downloadURL: string, text: string, partOffsets: number[]}} LoadedValue */

/** @type {LoadedValue | undefined} */
let lastLoaded;

/**
 * Returns the value of the selected key, or null if that does not exist. It downloads a value only when it has changed.
 * @returns {Promise<LoadedValue | null>}
 */
async function fetchValue() {
  const key = parseKey(getParameter("key") ?? "");
  const keyBase64 = btoa(String.fromCharCode(...key));
  const previous = selectedValue.value;
  /** @type {KeyPage} */
  const page = await fetchJSON("keys", { prefix: key, limit: "1" });
  if (page.items.at(0)?.key_base64 !== keyBase64) return null;
  if (page.items[0].mod_index === previous?.item.mod_index) return previous;
  // A URL could not name the keys "." and "..".
  /** @type {{items: Item[]}} */
  const { items: [item] } = await fetchJSON("read", {}, { body: { keys_base64: [keyBase64] } });
  if (!item) return null;
  const file = new Blob([item.value ?? decodeBase64(item.value_base64 ?? "")], { type: "application/octet-stream" });
  const text = item.value ?? item.value_base64 ?? "";
  return { item, size: file.size, downloadURL: URL.createObjectURL(file), text, partOffsets: findPartOffsets(text) };
}

/** @type {Resource<LoadedValue | null>} */
const selectedValue = new Resource(fetchValue, () => slowPauseMs);

/** @type {Resource<Explanation | undefined>} */
const explanation = new Resource(async () => {
  const key = getParameter("key") ?? "";
  if (key === "." || key === "..") return undefined; // A URL cannot name them.
  return fetchJSON(`explain/${encodeParameter(parseKey(key))}`);
}, () => slowPauseMs);

/** Returns whose value the panel shows, and what decides it, as `epilog get --explain` does. */
function createExplanation() {
  if (!explanation.value) return createElement("p", "explanation muted small", showText(explanation.error));
  const { site, decided_by: source, hidden } = explanation.value;
  const describe = (/** @type {OverlaySummary} */ { kind, only = [], start_index: index, finished }) =>
    `${kind === "override" ? "an override" : `rollout ${index}`} for ${finished ? "every site" : only.join(", ")}`;
  const sentences = [
    `${describeSite(site)}.`,
    source && `This key is decided by ${describe(source)}, not by the base.`,
    hidden && `Its temporary value hides that of ${describe(hidden)}.`,
  ];
  const className = `explanation small ${source || hidden ? "error" : "muted"}`;
  return createElement("p", className, showText(sentences.filter(Boolean).join(" ")));
}

export function renderValue() {
  const key = getParameter("key");
  selectedValue.follow(key ?? undefined);
  explanation.follow(key ?? undefined);
  holdHeight("value", selectedValue.isLoading);
  const loaded = selectedValue.value ?? undefined;
  if (lastLoaded && lastLoaded !== loaded) URL.revokeObjectURL(lastLoaded.downloadURL);
  lastLoaded = loaded;
  getElement("value").hidden = key === null;
  if (key === null) return;
  const heading = createElement("div", "heading", createElement("h3", "", showKey(key)));
  const close = createButtonLink("Close", { key: null, part: null });
  if (!loaded) {
    heading.append(close);
    const absence = selectedValue.value === null ? "The key does not exist." : "Loading.";
    const note = createElement("p", "muted", selectedValue.error || absence);
    updateChildren("value", [heading, createExplanation(), note]);
    return;
  }
  const download = createElement("a", "button", "Download");
  [download.href, download.download] = [loaded.downloadURL, key.split("/").at(-1) || "value"];
  heading.append(download, close);
  updateChildren("value", [heading, createExplanation(), ...createPart(loaded)]);
}

/** @param {LoadedValue} loaded */
function createPart({ item, size, text, partOffsets }) {
  const partCount = partOffsets.length - 1;
  const part = Math.min(Math.max(Math.trunc(Number(getParameter("part"))) || 1, 1), partCount);
  const [start, end] = [part - 1, part].map((index) => findCharacterStart(text, partOffsets[index]));
  const facts = [
    formatBytes(size),
    `modified at index ${item.mod_index}`,
    item.expires_at && `expires ${formatTime(item.expires_at)}`,
    item.value === undefined && "not UTF-8, so shown as base64",
    partCount > 1 && `part ${part} of ${partCount}`,
  ];
  const bar = createElement("div", "heading", createElement("span", "muted small", facts.filter(Boolean).join(", ")));
  if (partCount > 1) {
    bar.append(
      createButtonLink("Previous part", part > 1 && { part: String(part - 1) }),
      createButtonLink("Next part", part < partCount && { part: String(part + 1) }),
    );
  }
  const content = createElement("pre", "", showText(text.slice(start, end)));
  content.dataset.identity = String(part); // Another part starts at the top.
  return [bar, content];
}

// The list of the keys under a prefix.

import { fetchJSON } from "./api.js";
import { callerRights, slowPauseMs } from "./cluster.js";
import { createElement, holdHeight, setIdentity, updateChildren } from "./dom.js";
import { formatBytes } from "./format.js";
import { Resource } from "./resource.js";
import { createButtonLink, createLink, getParameter } from "./route.js";
import { decodeBase64, decodeText, findCharacterStart, formatKey, parseKey, showKey, showText } from "./text.js";

const keysPerPage = 15;

/** Returns the prefix to browse, or undefined if the token may not read it. */
export function getReadablePrefix() {
  const readable = callerRights.value?.read_prefixes ?? [];
  const prefix = getParameter("prefix") || (readable.at(0) ?? "");
  return readable.some((granted) => prefix.startsWith(granted)) ? prefix : undefined;
}

/** Returns why there is no readable prefix. */
export function explainMissingPrefix() {
  return callerRights.value ? "This token may not read this prefix." : callerRights.error || "Loading.";
}

/**
 * Returns the changes of the route that browse prefix from its start.
 * @param {string} prefix
 */
export function selectPrefix(prefix) {
  return { prefix: prefix || null, after: null, before: null, key: null, part: null, until: null, change: null };
}

/** @type {Resource<KeyPage>} */
const keyPage = new Resource(
  async () => {
    /** @type {Record<string, string | Uint8Array>} */
    const parameters = { prefix: getReadablePrefix() ?? "", limit: String(keysPerPage) };
    for (const name of /** @type {const} */ (["after", "before"])) {
      const boundary = getParameter(name);
      if (boundary !== null) parameters[name] = parseKey(boundary);
    }
    return fetchJSON("keys", parameters, { namesSite: true });
  },
  () => slowPauseMs,
);

export function renderKeys() {
  const prefix = getReadablePrefix();
  const query = JSON.stringify([prefix, getParameter("after"), getParameter("before")]);
  keyPage.follow(prefix === undefined ? undefined : query);
  holdHeight("keys", keyPage.isLoading);
  renderReadablePrefixes();
  const page = keyPage.value;
  const keys = page?.items.map((item) => formatKey(item.key_base64)) ?? [];
  updateChildren("key-index", [page ? `At index ${page.index}${keyPage.error ? ", not refreshed" : ""}` : ""]);
  updateChildren("key-site", page?.site ? [showText(describeSite(page.site))] : []);
  updateChildren("key-pages", [
    createButtonLink("First", page?.has_previous && { after: null, before: null }),
    createButtonLink("Previous", page?.has_previous && { after: null, before: keys.at(0) ?? "" }),
    createButtonLink("Next", page?.has_next && { after: keys.at(-1) ?? null, before: null }),
    createButtonLink("Last", page?.has_next && { after: null, before: "" }),
  ]);
  const absence = page?.has_previous || page?.has_next ? "No key is on this page." : "No key has this prefix.";
  const emptyText = prefix === undefined ? explainMissingPrefix() : keyPage.error || (page ? absence : "Loading.");
  updateChildren("keys", page?.items.map(createKeyRow) ?? [], emptyText);
}

/** @param {string} site whose values the page shows. A token's site replaces the node's own. */
export function describeSite(site) {
  return site === "-" ? "Values of the base, without overrides or rollouts" : `Values of site ${site}`;
}

function renderReadablePrefixes() {
  const readable = callerRights.value?.read_prefixes ?? [""];
  const links = readable.flatMap((prefix) => [" ", createLink(selectPrefix(prefix), "", showKey(prefix))]);
  const notice = links.length > 0 ? ["This token may read:", ...links] : ["This token may read no keys."];
  updateChildren("readable-prefixes", readable.includes("") ? [] : notice);
}

/** @param {KeyPreview} item */
function createKeyRow(item) {
  const key = formatKey(item.key_base64);
  const bytes = decodeBase64(item.preview_base64);
  const isTruncated = bytes.length < item.value_size;
  let preview = decodeText(bytes, isTruncated) ?? `base64:${item.preview_base64}`;
  if (isTruncated) preview = `${preview.slice(0, findCharacterStart(preview, preview.length - 1))}…`;
  const row = createElement(
    "div",
    key === getParameter("key") ? "row selected" : "row",
    createLink({ key, part: null }, "", showKey(key)),
    createElement("code", "clipped muted", showText(preview)),
    createElement("span", "muted small number", formatBytes(item.value_size)),
  );
  return setIdentity(item.key_base64, row);
}

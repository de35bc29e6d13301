// Shows stored bytes so that different ones look different, and scripts and emoji stay whole.

import { createElement } from "./dom.js";

const base64Marker = "base64:";
// A joiner between letters of a non-ASCII script or between emoji, and the tags of a flag, shape what is shown.
const shaping = String.raw`(?<=(?!\p{ASCII})[\p{L}\p{M}\p{S}])[\u200c\u200d](?=(?!\p{ASCII})[\p{L}\p{S}])` +
  String.raw`|\u{1f3f4}[\u{e0061}-\u{e007a}]{2,6}\u{e007f}`;
const invisible = String.raw`[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]`;
const hiddenInText = new RegExp(String.raw`${shaping}|(?![\n\t])(${invisible})`, "gu");
const hiddenInKey = new RegExp(String.raw`${shaping}|(${invisible}|\p{Zs})`, "gu");

/**
 * @param {string} text
 * @param {RegExp} pattern captures each character to mark
 */
function markCharacters(text, pattern) {
  const fragment = new DocumentFragment();
  let position = 0;
  for (const { 1: character, index } of text.matchAll(pattern)) {
    if (character === undefined) continue;
    const [className, shown] = character === " "
      ? ["space", " "]
      : ["escape", `\\u{${character.codePointAt(0)?.toString(16)}}`];
    // A run of escapes shares an element, because each one is slow to lay out.
    const last = index === position ? fragment.lastElementChild : null;
    if (className === "escape" && last?.className === className) /** @type {Text} */ (last.firstChild).data += shown;
    else fragment.append(text.slice(position, index), createElement("span", className, shown));
    position = index + character.length;
  }
  fragment.append(text.slice(position));
  return fragment;
}

/**
 * Returns text with its control and direction characters made visible.
 * @param {string} text
 */
export function showText(text) {
  return markCharacters(text, hiddenInText);
}

/**
 * Returns a key, whose white space is visible too.
 * @param {string} key
 */
export function showKey(key) {
  return createElement("code", "key", markCharacters(key, hiddenInKey));
}

/** @param {string} base64 */
export function decodeBase64(base64) {
  const binary = atob(base64);
  const bytes = new Uint8Array(binary.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = binary.charCodeAt(index);
  return bytes;
}

/**
 * Returns the text of UTF-8 bytes, or undefined for other bytes.
 * @param {Uint8Array} bytes
 * @param {boolean} [isTruncated] the last character may be incomplete
 */
export function decodeText(bytes, isTruncated = false) {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes, { stream: isTruncated });
  } catch {
    return undefined;
  }
}

/**
 * Returns the form of a key for a URL and for display: its text, or else marked base64.
 * @param {string} base64
 */
export function formatKey(base64) {
  const text = decodeText(decodeBase64(base64));
  return text === undefined || text.startsWith(base64Marker) ? base64Marker + base64 : text;
}

/**
 * Reverses formatKey.
 * @param {string} key
 */
export function parseKey(key) {
  return key.startsWith(base64Marker) ? decodeBase64(key.slice(base64Marker.length)) : new TextEncoder().encode(key);
}

/**
 * Returns the last position up to offset at which text can be cut without splitting a visible character.
 * @param {string} text
 * @param {number} offset
 */
export function findCharacterStart(text, offset) {
  const maxCharacterLength = 64;
  const windowStart = Math.max(offset - maxCharacterLength, 0);
  const segment = new Intl.Segmenter().segment(text.slice(windowStart, offset + 2)).containing(offset - windowStart);
  return segment ? windowStart + segment.index : text.length;
}

// A value can have 16 MiB, and a browser takes seconds to lay out that much text, or 50,000 escapes.
const maxPartLength = 50_000;
const maxPartEscapeCount = 1000;
const escaped = String.raw`[${invisible}--[\n\t]]`;
const partPattern = new RegExp(`^[^${escaped}]*(?:${escaped}[^${escaped}]*){0,${maxPartEscapeCount}}`, "v");

/**
 * Returns the offsets that divide text into parts that are quick to show, from 0 to its length.
 * @param {string} text
 */
export function findPartOffsets(text) {
  const offsets = [0];
  for (let end = 0; end < text.length || offsets.length === 1; offsets.push(end)) {
    end += partPattern.exec(text.slice(end, end + maxPartLength))?.[0].length ?? 0;
  }
  return offsets;
}

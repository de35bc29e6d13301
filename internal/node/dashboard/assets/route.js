// The view is in the URL's fragment, so links, reloads and the Back button work.

import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

const maxSiteLinkCount = 20;

/** @typedef {"filter" | "site" | "prefix" | "after" | "before" | "key" | "part" | "until" | "change"} RouteName */
/** @typedef {Partial<Record<RouteName, string | null>>} RouteChanges null removes a parameter */

function readRoute() {
  return new URLSearchParams(location.hash.slice(1));
}

/** @param {RouteName} name */
export function getParameter(name) {
  return readRoute().get(name);
}

/** @param {RouteChanges} changes */
export function buildFragment(changes) {
  const route = readRoute();
  for (const [name, value] of Object.entries(changes)) {
    if (value === null) route.delete(name);
    else route.set(name, value);
  }
  // An empty fragment would scroll to the top.
  return `#?${route}`;
}

/**
 * @param {RouteChanges} changes
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createLink(changes, className, ...children) {
  const link = createElement("a", className, ...children);
  link.href = buildFragment(changes);
  return link;
}

/**
 * Returns a link that looks like a button, and leads nowhere without changes.
 * @param {string} label
 * @param {RouteChanges | false | undefined} changes
 */
export function createButtonLink(label, changes) {
  const link = changes ? createLink(changes, "button", label) : createElement("a", "button disabled", label);
  link.tabIndex = changes ? 0 : -1; // It keeps the focus while the next page loads.
  return link;
}

/** @param {string[]} names */
export function createSiteLinks(names) {
  /** @type {HTMLElement[]} */
  const links = names.slice(0, maxSiteLinkCount).map((name) => createLink({ filter: name }, "name", name));
  const rest = names.length - maxSiteLinkCount;
  if (rest > 0) links.push(createElement("span", "", `and ${formatCount(rest)} more`));
  return names.length > 0 ? links : [createElement("span", "", "no site")];
}

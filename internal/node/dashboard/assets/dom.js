// The only functions that create elements. They insert strings as text nodes.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with the id "${id}"`);
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Makes element follow its identity, not its position, when a list changes.
 * @param {string} identity
 * @param {HTMLElement} element
 */
export function setIdentity(identity, element) {
  element.dataset.identity = identity;
  return element;
}

/**
 * Changes the content of an element to children. It edits the existing nodes, so a
 * refresh keeps the focus, the selection, the scroll position and a click in progress.
 * @param {string} id
 * @param {(Node | string)[]} children
 * @param {string} [emptyText] shown if there are no children
 */
export function updateChildren(id, children, emptyText) {
  const expected = children.length === 0 && emptyText ? [createElement("p", "muted", emptyText)] : children;
  patchChildren(getElement(id), expected.map((child) => (typeof child === "string" ? new Text(child) : child)));
}

/**
 * Keeps the height of an element while its next content loads, so that the page does not move.
 * @param {string} id
 * @param {boolean} isLoading
 */
export function holdHeight(id, isLoading) {
  const element = getElement(id);
  element.style.minHeight = isLoading ? `${element.getBoundingClientRect().height}px` : "";
}

/** @param {Node} node */
function getIdentity(node) {
  return node instanceof HTMLElement ? node.dataset.identity : undefined;
}

/**
 * @param {Node} parent
 * @param {Node[]} expected
 */
function patchChildren(parent, expected) {
  const expectedIdentities = new Set(expected.map(getIdentity));
  const existingByIdentity = new Map([...parent.childNodes].map((child) => [getIdentity(child), child]));
  existingByIdentity.delete(undefined);
  for (const [identity, child] of existingByIdentity) if (!expectedIdentities.has(identity)) child.remove();

  /** @type {Node | null} */
  let next = parent.firstChild;
  for (const child of expected) {
    const isNextReusable = next?.nodeName === child.nodeName && getIdentity(next) === getIdentity(child);
    /** @type {Node | null | undefined} */
    const existing = isNextReusable ? next : existingByIdentity.get(getIdentity(child));
    if (existing && existing === next) next = existing.nextSibling;
    else parent.insertBefore(existing ?? child, next);
    if (existing) patchNode(existing, child);
  }
  while (next && parent.childNodes.length > expected.length) parent.lastChild?.remove();
}

/**
 * @param {Node} existing
 * @param {Node} expected has the same nodeName
 */
function patchNode(existing, expected) {
  if (existing.isEqualNode(expected)) return;
  if (!(existing instanceof Element && expected instanceof Element)) {
    existing.nodeValue = expected.nodeValue;
    return;
  }
  for (const name of existing.getAttributeNames()) if (!expected.hasAttribute(name)) existing.removeAttribute(name);
  for (const { name, value } of expected.attributes) existing.setAttribute(name, value);
  patchChildren(existing, [...expected.childNodes]);
}

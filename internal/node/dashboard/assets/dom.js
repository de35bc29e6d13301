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
 * Makes control and direction characters visible, so that stored text cannot
 * pass for other text.
 * @param {string} text
 */
export function escapeInvisible(text) {
  return text.replace(/(?![\n\t])[\p{Cc}\p{Cf}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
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
  element.append(...children.map((child) => (typeof child === "string" ? escapeInvisible(child) : child)));
  return element;
}

/**
 * Replaces only the children that differ, so that a refresh keeps the focus and
 * the selection in the others.
 * @param {string} id
 * @param {Element[]} children
 * @param {string} [emptyText] shown if there are no children
 */
export function updateChildren(id, children, emptyText) {
  const parent = getElement(id);
  const expected = children.length === 0 && emptyText ? [createElement("p", "muted", emptyText)] : children;
  expected.forEach((child, index) => {
    const existing = parent.children.item(index);
    if (!existing) parent.append(child);
    else if (!existing.isEqualNode(child)) existing.replaceWith(child);
  });
  while (parent.children.length > expected.length) parent.lastElementChild?.remove();
}

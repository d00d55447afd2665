// Builds elements. A string always becomes a text node, never markup.

/** @typedef {Record<string, string | number>} Attributes */

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @param {string} namespace */
function makeElementFactory(namespace) {
  /** @type {(tag: string, attributes?: Attributes, ...children: (Node | string)[]) => Element} */
  return (tag, attributes = {}, ...children) => {
    const element = document.createElementNS(namespace, tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
    element.append(...children);
    return element;
  };
}

export const createHTML = makeElementFactory("http://www.w3.org/1999/xhtml");
export const createSVG = makeElementFactory("http://www.w3.org/2000/svg");

/**
 * Sets the children, and keeps those that are unchanged, with their focus, text selection and tooltip.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  let current = parent.firstElementChild;
  for (const child of children) {
    let equal = current;
    while (equal && !equal.isEqualNode(child)) equal = equal.nextElementSibling;
    if (equal) {
      while (current !== equal && current?.parentNode) equal.previousElementSibling?.remove();
      current = equal.nextElementSibling;
    } else {
      parent.insertBefore(child, current);
    }
  }
  while (parent.children.length > children.length) parent.lastElementChild?.remove();
}

/**
 * Groups the digits of a decimal string, which a Number would round.
 * @param {string} amount
 */
export const formatAmount = (amount) => amount.replace(/\d+/, (digits) => BigInt(digits).toLocaleString("en-US"));

/** @param {string | undefined} time In RFC 3339 and UTC. */
export const formatTime = (time) => time?.slice(0, 19).replace("T", " ") ?? "";

/** @param {number} count */
export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

/** @param {number | undefined} durationMs */
export function formatDuration(durationMs) {
  if (durationMs === undefined) return "–";
  if (Math.abs(durationMs) >= 1000) return `${(durationMs / 1000).toFixed(durationMs < 10_000 ? 2 : 0)} s`;
  return `${durationMs > 0 && durationMs < 10 ? durationMs.toFixed(1) : Math.round(durationMs)} ms`;
}

/**
 * Returns the nearest-rank quantile, or undefined without values.
 * @param {number[]} values
 * @param {number} fraction
 */
export const getQuantile = (values, fraction) => values.toSorted((a, b) => a - b)[Math.ceil(fraction * values.length) - 1];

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
 * Replaces the children only if they differ, which keeps text selections and tooltips.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  if (parent.children.length !== children.length || children.some((child, index) => !child.isEqualNode(parent.children.item(index)))) {
    parent.replaceChildren(...children);
  }
}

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

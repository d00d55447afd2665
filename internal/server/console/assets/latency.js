// Draws the finality latency of the recent checkpoints.

/** @import {Commit} from "./api.js" */

import { createSVG, formatDuration, getElement } from "./dom.js";

const leftMargin = 52;
const topMargin = 8;
const bottomMargin = 22;
const minSpanMs = 10_000;

/**
 * Returns the lowest of 1, 2, 4 or 10 times a power of ten that is at least value.
 * @param {number} value
 */
function roundAxisLimit(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 4].find((factor) => factor * power >= value) ?? 10);
}

/** @param {Commit[]} commits @param {number} nowMs The node's clock. */
export function renderLatency(commits, nowMs) {
  const svg = getElement("latency");
  const { clientWidth: width, clientHeight: height } = svg;
  if (commits.length === 0) {
    svg.replaceChildren(createSVG("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "No checkpoint since the node started"));
    return;
  }
  const limitMs = roundAxisLimit(Math.max(100, ...commits.map((commit) => commit.latency_ms)));
  const spanMs = Math.max(minSpanMs, nowMs - commits[0].committed_at_ms);
  const getX = (/** @type {Commit} */ commit) => width - ((width - leftMargin) * (nowMs - commit.committed_at_ms)) / spanMs;
  const getY = (/** @type {number} */ latencyMs) => topMargin + (height - topMargin - bottomMargin) * (1 - Math.max(0, latencyMs) / limitMs);
  const points = commits.map((commit) => `${getX(commit)},${getY(commit.latency_ms)}`).join(" ");
  svg.replaceChildren(
    ...[0, 0.25, 0.5, 0.75, 1].flatMap((fraction) => {
      const y = getY(fraction * limitMs);
      return [
        createSVG("line", { class: "grid-line", x1: leftMargin, x2: width, y1: y, y2: y }),
        createSVG("text", { x: leftMargin - 8, y: y + 4, "text-anchor": "end" }, formatDuration(fraction * limitMs)),
      ];
    }),
    createSVG("polygon", { class: "latency-area", points: `${getX(commits[0])},${getY(0)} ${points} ${getX(commits[commits.length - 1])},${getY(0)}` }),
    createSVG("polyline", { class: "latency-line", points }),
    createSVG("text", { x: leftMargin, y: height - 4 }, `${formatDuration(spanMs)} ago`),
    createSVG("text", { x: width, y: height - 4, "text-anchor": "end" }, "now"),
  );
}

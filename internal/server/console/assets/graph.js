// Draws the DAG, with time on the horizontal axis and one row for each region that has producers.

/** @import {Block, Member, Snapshot} from "./api.js" */

import { createHTML, createSVG, formatCount, getElement, updateChildren } from "./dom.js";

const labelWidth = 104;
const rightMargin = 40;
const topMargin = 22;
const slotWidth = 36;
const maxScrollSlotCount = 10;
const roleNames = { chain: "selected chain", blue: "blue", red: "red", unmerged: "not merged yet" };

let previousNewestSlot = 0;
let selectedHash = "";
// How far a paused graph is moved toward earlier slots.
let panSlotCount = 0;
/** @type {Snapshot | undefined} */
let shownSnapshot;

/** @typedef {{x: number, y: number}} Point */

/**
 * Blocks of one slot and region share their row evenly.
 * @param {Snapshot} snapshot
 * @param {string[]} regions
 * @param {number} rowHeight
 * @param {(slot: number) => number} getX
 * @returns {Point[]} By block index.
 */
function computePoints({ blocks, members }, regions, rowHeight, getX) {
  const getRow = (/** @type {Block} */ block) => regions.indexOf(members[block.producer].region);
  const getCellKey = (/** @type {Block} */ block) => `${block.slot}/${getRow(block)}`;
  const cells = Map.groupBy(
    blocks.toSorted((a, b) => a.hash.localeCompare(b.hash)),
    getCellKey,
  );
  return blocks.map((block) => {
    const cell = cells.get(getCellKey(block)) ?? [];
    return { x: getX(block.slot), y: topMargin + rowHeight * (getRow(block) + (cell.indexOf(block) + 0.5) / cell.length) };
  });
}

/** @param {Point} from @param {Point} to */
function formatCurve(from, to) {
  const middleX = (from.x + to.x) / 2;
  return `M${from.x} ${from.y}C${middleX} ${from.y} ${middleX} ${to.y} ${to.x} ${to.y}`;
}

/** @param {Block[]} blocks @param {Point[]} points */
function drawEdges(blocks, points) {
  const paths = { edges: "", "chain-edges": "" };
  blocks.forEach((block, index) => {
    for (const parent of block.parents) {
      paths[block.role === "chain" && parent === block.selected_parent ? "chain-edges" : "edges"] += formatCurve(points[parent], points[index]);
    }
  });
  return Object.entries(paths).map(([name, d]) => createSVG("path", { class: name, d }));
}

/** @param {Block} block @param {Member[]} members */
function selectBlock(block, members) {
  selectedHash = block.hash;
  for (const circle of document.querySelectorAll("#graph .block")) circle.classList.toggle("selected", circle.getAttribute("data-hash") === block.hash);
  const text = [
    `Slot ${formatCount(block.slot)} by ${members[block.producer].name}`,
    `${roleNames[block.role]}, ${block.is_final ? "final" : "not final"}`,
    `${formatCount(block.operation_count)} operations`,
    `blue score ${formatCount(block.blue_score)}`,
    block.hash,
  ].join(" · ");
  updateChildren(getElement("block-detail"), [createHTML("span", {}, text)]);
}

/** @param {Snapshot} snapshot @param {Point[]} points */
function drawBlocks({ blocks, commits, members }, points) {
  const checkpoints = new Set(commits.map((commit) => commit.block));
  return blocks.flatMap((block, index) => {
    const center = { cx: points[index].x, cy: points[index].y };
    const radius = 4.5 + Math.log10(1 + block.operation_count);
    const circle = createSVG("circle", { class: `block ${block.role}${block.is_final ? "" : " not-final"}`, "data-hash": block.hash, ...center, r: radius });
    circle.addEventListener("pointerenter", () => selectBlock(block, members));
    return checkpoints.has(block.hash) ? [createSVG("circle", { class: "checkpoint", ...center, r: radius + 2.5 }), circle] : [circle];
  });
}

/** @param {number} x @param {number} height */
function drawFinalBoundary(x, height) {
  return [
    createSVG("rect", { class: "final-area", x: -10_000, y: topMargin, width: x + 10_000, height }),
    createSVG("line", { class: "final-line", x1: x, x2: x, y1: 0, y2: height }),
    createSVG("text", { class: "final-label", x: x - 8, y: 13, "text-anchor": "end" }, "all final"),
  ];
}

/** @param {Snapshot} snapshot @param {number} scrollDurationMs */
function renderGraph(snapshot, scrollDurationMs) {
  const svg = getElement("graph");
  const { clientWidth: width, clientHeight: height } = svg;
  const { blocks, members } = snapshot;
  const producers = [...members.filter((member) => member.is_producer), ...blocks.map((block) => members[block.producer])];
  const regions = [...new Set(producers.map((member) => member.region))].sort();
  const rowHeight = (height - topMargin) / regions.length;
  const newestSlot = Math.max(0, ...blocks.map((block) => block.slot));
  const finalSlot = Math.max(0, ...blocks.filter((block) => block.is_final).map((block) => block.slot));
  const firstOpenSlot = Math.min(finalSlot + 1, ...blocks.filter((block) => !block.is_final).map((block) => block.slot));
  const getX = (/** @type {number} */ slot) => width - rightMargin - (newestSlot - panSlotCount - slot) * slotWidth;
  const points = computePoints(snapshot, regions, rowHeight, getX);

  const boundary = drawFinalBoundary(Math.max(0, getX(firstOpenSlot - 0.5)), height);
  const content = createSVG("g", {}, ...boundary, ...drawEdges(blocks, points), ...drawBlocks(snapshot, points));
  const getRowTop = (/** @type {number} */ row) => topMargin + row * rowHeight;
  svg.replaceChildren(
    ...regions.map((_, row) => createSVG("line", { class: "grid-line", x1: 0, x2: width, y1: getRowTop(row), y2: getRowTop(row) })),
    content,
    createSVG("rect", { class: "label-background", width: labelWidth, height }),
    ...regions.map((region, row) => createSVG("text", { y: getRowTop(row + 0.5) + 4 }, region)),
  );

  const slotCount = newestSlot - previousNewestSlot;
  previousNewestSlot = newestSlot;
  if (slotCount > 0 && slotCount <= maxScrollSlotCount && !matchMedia("(prefers-reduced-motion)").matches) {
    content.animate({ transform: [`translateX(${slotCount * slotWidth}px)`, "none"] }, scrollDurationMs);
  }
}

/** Draws snapshot, unless the graph is paused. @param {Snapshot} snapshot @param {number} scrollDurationMs */
export function updateGraph(snapshot, scrollDurationMs) {
  if (getElement("pause").ariaPressed === "true") return;
  [shownSnapshot, panSlotCount] = [snapshot, 0];
  renderGraph(snapshot, scrollDurationMs);
  const selected = snapshot.blocks.find((block) => block.hash === selectedHash);
  if (selected) selectBlock(selected, snapshot.members);
}

/** @param {boolean} isPaused */
function setPaused(isPaused) {
  Object.assign(getElement("pause"), { ariaPressed: String(isPaused), textContent: isPaused ? "Graph paused" : "Pause graph" });
}

/** @param {number} step */
function selectAdjacentBlock(step) {
  if (!shownSnapshot) return;
  setPaused(true);
  const blocks = shownSnapshot.blocks.toSorted((a, b) => a.slot - b.slot || a.producer - b.producer);
  const index = blocks.findIndex((block) => block.hash === selectedHash);
  const next = index < 0 ? blocks.at(-1) : blocks[index + step];
  if (!next) return;
  const age = (blocks.at(-1)?.slot ?? 0) - next.slot;
  const visibleSlotCount = Math.max(0, Math.floor((getElement("graph").clientWidth - rightMargin - labelWidth) / slotWidth) - 1);
  panSlotCount = Math.min(age, Math.max(panSlotCount, age - visibleSlotCount));
  renderGraph(shownSnapshot, 0);
  selectBlock(next, shownSnapshot.members);
}

getElement("pause").addEventListener("click", () => setPaused(getElement("pause").ariaPressed !== "true"));
getElement("earlier-block").addEventListener("click", () => selectAdjacentBlock(-1));
getElement("later-block").addEventListener("click", () => selectAdjacentBlock(1));

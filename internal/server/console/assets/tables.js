// The paged tables of the payments desk: balances, payments, and what waits for a decision.

/** @import {Approval, Currency, Operation, Position, Status} from "./api.js" */

import { describeError, fetchJSON, getToken } from "./api.js";
import { createHTML, formatAmount, formatTime, getElement, getInput, updateChildren } from "./dom.js";
import { describeMemo, describeReturnedAmount, drawLink, drawStatus } from "./lookup.js";

/** @typedef {(Node | string)[]} Row */
/** @typedef {{is_current: boolean, time: string}} Checkpoint */
/** @typedef {{next_cursor?: string, checkpoint?: Checkpoint, reference?: Checkpoint}} Page */

const pageSize = 10;

/**
 * Keeps the section with the given ID on one page of a listing.
 * @template T
 * @param {string} id
 * @param {string} emptyText
 * @param {(paging: Record<string, string>) => string} getPath
 * @param {(page: T) => Row[]} listRows
 */
function createTable(id, emptyText, getPath, listRows) {
  const section = getElement(id);
  const [body, note] = [createHTML("tbody"), createHTML("span", { class: "muted" })];
  const [previous, next] = ["Previous", "Next"].map((label) => createHTML("button", { type: "button", hidden: "" }, label));
  const labels = [...section.querySelectorAll("th")];
  section.querySelector("table")?.append(body);
  section.append(createHTML("footer", {}, note, previous, next));
  /** @type {string[]} */
  let cursors = [];
  let nextCursor = "";
  let requestCount = 0;

  /** @param {Node | string} cell @param {number} index */
  const drawCell = (cell, index) => createHTML("td", { class: labels[index].className, "data-label": labels[index].textContent }, cell);

  /** @param {Row[]} rows @param {string} text */
  function renderRows(rows, text) {
    updateChildren(
      body,
      rows.map((row) => createHTML("tr", {}, ...row.map(drawCell))),
    );
    note.textContent = text;
    previous.toggleAttribute("hidden", cursors.length === 0);
    next.toggleAttribute("hidden", !nextCursor);
  }

  /** @returns {Promise<void>} */
  async function refreshTable() {
    const requestNumber = ++requestCount;
    try {
      /** @type {T & Page} */
      const page = await fetchJSON(getPath({ limit: String(pageSize), cursor: cursors.at(-1) ?? "" }));
      if (requestNumber !== requestCount) return;
      const rows = listRows(page);
      nextCursor = page.next_cursor ?? "";
      // The rows of the last page can vanish, which says nothing about earlier pages.
      if (rows.length === 0 && !nextCursor && cursors.length > 0) return selectPage(cursors.slice(0, -1));
      const checkpoint = page.checkpoint ?? page.reference;
      if (checkpoint?.is_current === false) renderRows(rows, `As of ${formatTime(checkpoint.time)} UTC, which is not current.`);
      else renderRows(rows, rows.length === 0 && !nextCursor ? emptyText : "");
    } catch (error) {
      if (requestNumber === requestCount) note.textContent = `Not current. ${describeError(error)}`;
    }
  }

  /** @param {string[]} newCursors */
  function selectPage(newCursors) {
    [cursors, nextCursor] = [newCursors, ""];
    requestCount++;
    if (getToken()) void refreshTable();
  }

  function resetTable() {
    selectPage([]);
    renderRows([], "");
  }

  previous.addEventListener("click", () => selectPage(cursors.slice(0, -1)));
  next.addEventListener("click", () => selectPage(nextCursor ? [...cursors, nextCursor] : cursors));
  return { refreshTable, resetTable };
}

/** @param {Operation} operation @returns {Row} */
const listPaymentCells = (operation) => [
  [operation.debtor, operation.debit_account].filter(Boolean).join(" / "),
  [operation.creditor, operation.credit_account].filter(Boolean).join(" / "),
  [operation, operation.counter_leg].flatMap((leg) => (leg?.amount ? [`${formatAmount(leg.amount)} ${leg.currency}`] : [])).join(" for "),
  describeMemo(operation),
];

/** @param {Operation} operation */
function drawOutcome(operation) {
  const returned = describeReturnedAmount(operation);
  return createHTML("span", { title: operation.reason_detail ?? "" }, drawStatus(operation), ` ${operation.reason ?? ""}${returned && `${returned} returned`}`);
}

const payments = createTable(
  "payments",
  "No such payment.",
  (paging) => {
    const filters = ["type", "status", "direction", "counterparty"].map((name) => [name, getInput(name).value.trim()]);
    return `transfers?${new URLSearchParams([...Object.entries(paging), ...filters])}`;
  },
  (/** @type {{transfers: Operation[], undetermined?: {debtor: string, id: string}[]}} */ page) => [
    ...page.transfers.map((transfer) => [
      drawLink(transfer),
      formatTime(transfer.time) + (transfer.is_time_disputed ? " (disputed)" : ""),
      drawOutcome(transfer),
      ...listPaymentCells(transfer),
    ]),
    ...(page.undetermined ?? []).map(({ debtor, id }) => [id, "", "undetermined", debtor, "", "", ""]),
  ],
);

const tables = [
  payments,
  createTable(
    "balances",
    "This member has no account.",
    (paging) => `positions?${new URLSearchParams(paging)}`,
    (/** @type {{positions: Position[]}} */ page) =>
      page.positions.map((position) => [
        position.account,
        position.currency,
        ...[position.opening_balance, position.net_change, position.reserved_amount, position.tentative_balance, position.balance].map(formatAmount),
      ]),
  ),
  createTable(
    "reservations",
    "No incoming payment waits for a decision.",
    (paging) => `reservations?${new URLSearchParams(paging)}`,
    (/** @type {{reservations: Operation[]}} */ page) =>
      page.reservations.map((transfer) => [drawLink(transfer), formatTime(transfer.decision_deadline), ...listPaymentCells(transfer)]),
  ),
  createTable(
    "approvals",
    "No payment waits for approval.",
    () => "approvals",
    (/** @type {{approvals: Approval[]}} */ page) =>
      page.approvals
        .filter((approval) => approval.status === "waiting")
        .map((approval) => [approval.approval_id, approval.requested_by, ...listPaymentCells(approval.operation)]),
  ),
  createTable(
    "proposals",
    "No open proposal lacks this member's vote.",
    () => "status",
    (/** @type {Status} */ { governance }) =>
      governance.unvoted_proposals.map((proposal) => [
        proposal.hash,
        proposal.proposer,
        formatTime(proposal.expires_at),
        `${proposal.vote_count} of ${governance.required_vote_count}`,
      ]),
  ),
  createTable(
    "issuers",
    "No currency has an issuer.",
    () => "network",
    (/** @type {{currencies: Currency[]}} */ network) =>
      network.currencies.flatMap(({ code, issuers, former_issuers: formerIssuers = [] }) => [
        ...issuers.map((issuer) => [issuer.member, code, formatAmount(issuer.cap), formatAmount(issuer.outstanding)]),
        ...formerIssuers.map((issuer) => [issuer.member, code, "Former issuer", formatAmount(issuer.outstanding)]),
      ]),
  ),
];

export const refreshTables = () => Promise.all(tables.map((table) => table.refreshTable()));

/** Removes every row, and loads the first pages if there is a token. */
export function resetTables() {
  for (const table of tables) table.resetTable();
}

/** Only transfers are listed by a status other than final and rejected. */
function restrictStatuses() {
  for (const option of getElement("status").querySelectorAll("option")) {
    option.disabled = getInput("type").value !== "" && !["", "final", "rejected"].includes(option.value);
    if (option.disabled && option.selected) getInput("status").value = "";
  }
}

// A poll uses a typed counterparty before its "change" event, and must not combine it with the cursor of another filter.
for (const eventType of ["input", "change"]) {
  getElement("filters").addEventListener(eventType, () => {
    restrictStatuses();
    payments.resetTable();
  });
}

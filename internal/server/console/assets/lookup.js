// Looks up one transfer, and follows it for as long as it is shown: a decision can follow a reservation, and a return a payment.

/** @import {Account, Operation, Party} from "./api.js" */

import { describeError, fetchJSON, ProblemError } from "./api.js";
import { createHTML, formatAmount, formatTime, getElement, getInput, updateChildren } from "./dom.js";

/** @typedef {[label: string, value: Element | string | undefined]} Field */

// An ID with or without dashes, and optionally its debtor before it.
const idPattern = /^(?:([^/]+)\/)?([\da-f]{8})-?([\da-f]{4})-?([\da-f]{4})-?([\da-f]{4})-?([\da-f]{12})$/i;

// The start or the end of an ID, such as a table shows it. Without a dash or an ellipsis, it is as likely to be a reference.
const partialIDPattern = /^(?:[^/]+\/)?(?:[\da-f]{8}-[\da-f-]*|[\da-f-]*-[\da-f]{12}|(?:…|\.{3})[\da-f-]+)$/i;

/** @type {{debtor: string, id: string} | undefined} */
let followed;
/** The last result for followed, and when the node gave it. @type {{fields: Field[], time: string} | undefined} */
let lastResult;

// A longer chain of retries is shown up to this many.
const maxRetryCount = 10;

/** A recall and its refusal are messages. @param {Operation} operation */
const movesNoMoney = ({ type }) => type === "recall" || type === "recall_refusal";

/** @param {Operation} operation */
export function drawStatus(operation) {
  const status = operation.status === "final" && movesNoMoney(operation) ? "recorded" : operation.status;
  return createHTML("span", { class: `badge ${status}` }, status);
}

/** @param {Operation} operation */
export const describeReturnedAmount = ({ returned_amount: amount, currency }) => (amount ? joinParts([formatAmount(amount), currency], " ") : "");

/** @param {(string | undefined)[]} parts @param {string} separator */
const joinParts = (parts, separator) => parts.filter(Boolean).join(separator);

/** @param {Operation} operation */
export function describeMemo({ memo = "", is_memo_unreadable, payment }) {
  if (!payment) return is_memo_unreadable ? "(This node cannot decrypt the memo.)" : memo;
  return joinParts([payment.end_to_end_id, joinParts([payment.debtor?.name, payment.creditor?.name], " to "), ...(payment.remittance_lines ?? [])], " · ");
}

/** @param {Party} [party] @param {Account} [account] */
const describeParty = (party, account) => joinParts([party?.name, account?.iban, account?.number], ", ");

/** @param {Operation} operation @returns {Field[]} */
function listFields(operation) {
  const isTentative = operation.status === "tentative";
  return [
    ["Status", drawStatus(operation)],
    ["Type", operation.type],
    [movesNoMoney(operation) ? "Amount in question; no money moved" : "Amount", joinParts([formatAmount(operation.amount ?? ""), operation.currency], " ")],
    ["In exchange for", joinParts([operation.counter_leg?.amount, operation.counter_leg?.currency], " ")],
    ["From", joinParts([operation.debtor, operation.debit_account], " / ")],
    ["To", joinParts([operation.creditor, operation.credit_account], " / ")],
    [isTentative ? "Position (can change)" : "Position", operation.position?.toString()],
    [operation.is_time_disputed ? "Ledger time (disputed)" : "Ledger time", operation.time],
    [isTentative ? "Reason (can change)" : "Reason", joinParts([operation.reason, operation.reason_detail], ": ")],
    ["Settle by", operation.settle_by],
    ["Retry ID", operation.retry_id && drawRetryLink(operation.debtor, operation.retry_id)],
    ["Decide by", operation.decision_deadline],
    ["Decided at", operation.decision_time],
    ["Returned", describeReturnedAmount(operation)],
    ["Debtor and ID", `${operation.debtor}/${operation.id}`],
    ["Original", joinParts([operation.original_debtor, operation.original_id], "/")],
    ["Payer", describeParty(operation.payment?.debtor, operation.payment?.debtor_account)],
    ["Payee", describeParty(operation.payment?.creditor, operation.payment?.creditor_account)],
    ["Label", operation.label],
    ["Memo", describeMemo(operation)],
  ];
}

/** @param {Field[]} fields */
function renderFields(fields) {
  updateChildren(
    getElement("transfer"),
    fields.flatMap(([label, value]) => (value ? [createHTML("div", {}, createHTML("dt", {}, label), createHTML("dd", { class: "value" }, value))] : [])),
  );
}

/** @param {Field[]} fields @param {string} time When the node gave them. */
function renderResult(fields, time = new Date().toISOString()) {
  lastResult = { fields, time };
  renderFields(fields);
}

/** Keeps the last result unless the node itself refused the lookup. @param {unknown} error */
function renderFailure(error) {
  const isOutage = !(error instanceof ProblemError) || error.status === 429 || error.status >= 500;
  if (!isOutage) lastResult = undefined;
  if (!lastResult) return renderFields([["No result", describeError(error)]]);
  renderFields([["Not current", `This result is from ${formatTime(lastResult.time)} UTC. ${describeError(error)}`], ...lastResult.fields]);
}

/** Removes the result, and discards the response to a lookup in progress. */
export function clearLookup() {
  [followed, lastResult] = [undefined, undefined];
  renderFields([]);
}

/** @typedef {{transfers: Operation[], lacks_memo_key?: boolean}} Matches */

/** @param {string} debtor @param {string} id @returns {Promise<Operation>} */
const fetchOperation = (debtor, id) => fetchJSON(`transfers/${encodeURIComponent(debtor)}/${id}`);

/** @param {unknown} error */
const isAbsence = (error) => error instanceof ProblemError && [400, 404, 422].includes(error.status);

/** @param {string} debtor @param {string} id @returns {Promise<Operation | undefined>} */
const findOperation = (debtor, id) =>
  fetchOperation(debtor, id).catch((error) => {
    if (!isAbsence(error)) throw error;
    return undefined;
  });

/** Tries the text as an ID, and then as any reference. @param {{debtor: string, id: string}} query @returns {Promise<Matches>} */
async function fetchMatches({ debtor, id: text }) {
  /** @returns {Promise<Matches>} */
  const searchTransfers = () => fetchJSON(`transfers/search?${new URLSearchParams({ reference: text, debtor })}`);
  const [isID, owner = debtor, ...groups] = idPattern.exec(text) ?? [];
  if (!isID) return searchTransfers();
  const id = groups.join("-").toLowerCase();
  if (owner) {
    try {
      return { transfers: [await fetchOperation(owner, id)] };
    } catch (error) {
      const matches = isAbsence(error) ? await searchTransfers().catch(() => undefined) : undefined;
      if (!matches?.transfers.length) throw error;
      return matches;
    }
  }
  /** @type {Matches} */
  const listed = await fetchJSON(`transfers?id=${id}`);
  if (listed.transfers.length > 0) return listed;
  // A search also finds the retries of an ID that no listing has, such as a cancelled one. Their outcome is not the ID's.
  const matches = await searchTransfers();
  const debtors = new Set(matches.transfers.filter((match) => match.id !== id).map((match) => match.debtor));
  const operations = (await Promise.all([...debtors].map((name) => findOperation(name, id)))).filter((operation) => operation !== undefined);
  return operations.length > 0 ? { transfers: operations } : matches;
}

/** Says what became of the retries of an unpaid operation, so that nobody pays it again. @param {Operation} operation @returns {Promise<Field[]>} */
async function fetchRetryFields({ debtor, retry_id: firstRetryID }) {
  if (!firstRetryID) return [];
  /** @type {Operation | undefined} */
  let latest;
  for (let count = 0, retryID = firstRetryID; retryID; count++, retryID = latest?.retry_id ?? "") {
    const retry = count < maxRetryCount ? await findOperation(debtor, retryID).catch(() => null) : null;
    if (retry === null) return [["Latest retry", "Unknown. Follow the retry ID before you pay again."]];
    if (!retry) break;
    latest = retry;
  }
  if (!latest) return [["Latest retry", "This node knows none."]];
  return [
    [
      "Latest retry",
      createHTML("span", {}, drawStatus(latest), latest.status === "final" ? " The retry has been paid: " : " ", drawRetryLink(debtor, latest.id)),
    ],
  ];
}

/** @param {Matches} matches @param {string} text @returns {Promise<Field[]>} */
async function describeMatches({ transfers: operations, lacks_memo_key: lacksMemoKey }, text) {
  if (operations.length === 1) return listFields(operations[0]).toSpliced(1, 0, ...(await fetchRetryFields(operations[0])));
  if (operations.length === 0 && !idPattern.test(text) && partialIDPattern.test(text))
    return [["Incomplete ID", "An ID has 32 hexadecimal digits. Enter all of them: no transfer has this text as its reference either."]];
  if (operations.length === 0 && lacksMemoKey)
    return [["No result", "This node lacks a memo key, so it cannot search every transfer. Use another node of its member."]];
  if (operations.length === 0)
    return [["No result", "This node knows no transfer from or to its member with this reference. That does not mean that it failed."]];
  const lines = operations.map((match) =>
    createHTML(
      "div",
      {},
      drawLink(match),
      " ",
      drawStatus(match),
      ` ${joinParts([formatAmount(match.amount ?? ""), match.currency], " ")} from ${match.debtor}`,
    ),
  );
  return [["Several matches", createHTML("div", {}, ...lines)]];
}

export async function refreshLookup() {
  const query = followed;
  if (!query) return;
  try {
    const fields = await describeMatches(await fetchMatches(query), query.id);
    if (query === followed) renderResult(fields);
  } catch (error) {
    if (query === followed) renderFailure(error);
  }
}

function startLookup() {
  clearLookup();
  followed = { debtor: getInput("debtor").value.trim(), id: getInput("transfer-id").value.trim() };
  void refreshLookup();
}

/** @param {string} debtor @param {string} retryID */
function drawRetryLink(debtor, retryID) {
  const link = createHTML("button", { type: "button", class: "link", title: `Look up ${debtor}/${retryID}` }, retryID);
  link.addEventListener("click", () => {
    getInput("debtor").value = ""; // It would restrict the next look-up.
    getInput("transfer-id").value = `${debtor}/${retryID}`;
    startLookup();
  });
  return link;
}

/** Shows the suffix of the ID, because UUIDs of version 7 and retry IDs share their prefixes. @param {Operation} transfer */
export function drawLink(transfer) {
  const link = createHTML("button", { type: "button", class: "link", title: `Show ${transfer.id}` }, `…${transfer.id.slice(-8)}`);
  const receivedAt = new Date().toISOString();
  link.addEventListener("click", () => showTransfer(transfer, receivedAt));
  return link;
}

/** @param {Operation} transfer @param {string} receivedAt */
function showTransfer(transfer, receivedAt) {
  getInput("debtor").value = "";
  getInput("transfer-id").value = transfer.type === "transfer" ? transfer.id : `${transfer.debtor}/${transfer.id}`;
  getInput("transfer-id").focus();
  followed = transfer;
  renderResult(listFields(transfer), receivedAt);
  if (transfer.retry_id) void refreshLookup();
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  startLookup();
});

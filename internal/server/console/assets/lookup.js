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

/** @param {Operation} operation */
export const drawStatus = ({ status }) => createHTML("span", { class: `badge ${status}` }, status);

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
    ["Amount", joinParts([formatAmount(operation.amount ?? ""), operation.currency], " ")],
    ["In exchange for", joinParts([operation.counter_leg?.amount, operation.counter_leg?.currency], " ")],
    ["From", joinParts([operation.debtor, operation.debit_account], " / ")],
    ["To", joinParts([operation.creditor, operation.credit_account], " / ")],
    [isTentative ? "Position (can change)" : "Position", operation.position?.toString()],
    [operation.is_time_disputed ? "Ledger time (disputed)" : "Ledger time", operation.time],
    [isTentative ? "Reason (can change)" : "Reason", joinParts([operation.reason, operation.reason_detail], ": ")],
    ["Settle by", operation.settle_by],
    ["Retry ID", operation.retry_id && drawRetryLink(operation.debtor, operation.retry_id)],
    ["Decide by", operation.decision_deadline],
    ["Returned", operation.returned_amount],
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

/** @param {Field[]} fields */
function renderResult(fields) {
  lastResult = { fields, time: new Date().toISOString() };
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

/** @param {string} path @returns {Promise<Operation[]>} */
const fetchTransfers = async (path) => /** @type {{transfers: Operation[]}} */ (await fetchJSON(path)).transfers;

/** Tries the text as an ID, and then as any reference. @param {{debtor: string, id: string}} query @returns {Promise<Operation[]>} */
async function fetchOperations({ debtor, id: text }) {
  const searchTransfers = () => fetchTransfers(`transfers/search?${new URLSearchParams({ reference: text, debtor })}`);
  const [isID, owner = debtor, ...groups] = idPattern.exec(text) ?? [];
  if (!isID) return searchTransfers();
  const id = groups.join("-");
  if (!owner) {
    const transfers = await fetchTransfers(`transfers?id=${id}`);
    return transfers.length > 0 ? transfers : searchTransfers();
  }
  try {
    return [await fetchJSON(`transfers/${encodeURIComponent(owner)}/${id}`)];
  } catch (error) {
    const isAbsent = error instanceof ProblemError && [400, 404, 422].includes(error.status);
    const matches = isAbsent ? await searchTransfers().catch(() => []) : [];
    if (matches.length === 0) throw error;
    return matches;
  }
}

/** @param {Operation[]} operations @param {string} text @returns {Field[]} */
function describeMatches(operations, text) {
  if (operations.length === 1) return listFields(operations[0]);
  if (operations.length === 0 && !idPattern.test(text) && partialIDPattern.test(text))
    return [["Incomplete ID", "An ID has 32 hexadecimal digits. Enter all of them: no transfer has this text as its reference either."]];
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
    const operations = await fetchOperations(query);
    if (query === followed) renderResult(describeMatches(operations, query.id));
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
    getInput("debtor").value = debtor;
    getInput("transfer-id").value = retryID;
    startLookup();
  });
  return link;
}

/** Shows the suffix of the ID, because UUIDs of version 7 and retry IDs share their prefixes. @param {Operation} transfer */
export function drawLink(transfer) {
  const link = createHTML("button", { type: "button", class: "link", title: `Show ${transfer.id}` }, `…${transfer.id.slice(-8)}`);
  link.addEventListener("click", () => showTransfer(transfer));
  return link;
}

/** @param {Operation} transfer */
function showTransfer(transfer) {
  getInput("debtor").value = transfer.type === "transfer" ? "" : transfer.debtor;
  getInput("transfer-id").value = transfer.id;
  getInput("transfer-id").focus();
  followed = transfer;
  renderResult(listFields(transfer));
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  startLookup();
});

// Looks up one transfer.

/** @import {Operation} from "./api.js" */

import { describeError, fetchJSON } from "./api.js";
import { createHTML, getElement, getInput } from "./dom.js";

/** @typedef {[label: string, value: Element | string | undefined]} Field */

let lookupCount = 0;

/** @param {(string | undefined)[]} parts @param {string} separator */
const joinParts = (parts, separator) => parts.filter(Boolean).join(separator);

/** @param {Operation} operation @returns {Field[]} */
function listFields(operation) {
  const isTentative = operation.status === "tentative";
  return [
    ["Status", createHTML("span", { class: `badge ${operation.status}` }, operation.status)],
    ["Type", operation.type],
    ["Amount", joinParts([operation.amount, operation.currency], " ")],
    ["In exchange for", joinParts([operation.counter_leg?.amount, operation.counter_leg?.currency], " ")],
    ["From", joinParts([operation.debtor, operation.debit_account], " / ")],
    ["To", joinParts([operation.creditor, operation.credit_account], " / ")],
    [isTentative ? "Position (can change)" : "Position", operation.position?.toString()],
    ["Ledger time", operation.time],
    [isTentative ? "Reason (can change)" : "Reason", joinParts([operation.reason, operation.reason_detail], ": ")],
    ["Memo", operation.memo],
  ];
}

/** @param {Field[]} fields */
function renderFields(fields) {
  getElement("transfer").replaceChildren(
    ...fields.flatMap(([label, value]) => (value ? [createHTML("div", {}, createHTML("dt", {}, label), createHTML("dd", { class: "value" }, value))] : [])),
  );
}

/** Removes the result, and discards the answer of a lookup in progress. */
export function clearLookup() {
  lookupCount++;
  renderFields([]);
}

export async function lookUpTransfer() {
  clearLookup();
  const lookupNumber = lookupCount;
  const segments = ["debtor", "transfer-id"].map((id) => encodeURIComponent(getInput(id).value.trim()));
  /** @type {Field[]} */
  const fields = await fetchJSON(`transfers/${segments.join("/")}`).then(listFields, (error) => [["No result", describeError(error)]]);
  if (lookupNumber === lookupCount) renderFields(fields);
}

// Signs the transfers of a JSON file as one batch, submits it and waits until it is final.
// Usage: LINDQVIST_API_URL=... LINDQVIST_API_TOKEN=... node send-batch.js PAYMENT_KEY_FILE TRANSFERS_FILE
// Another member's node takes only UUIDs of version 7 from the last 11 hours, and before protocol version 5 you must not give it others.
// A second run is safe: each ID has one outcome. To retry a rejected or expired transfer, replace its id by its retry_id.
import { createPrivateKey } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { encryptMemo, getPublicKey, parseAmount, signBatch } from "./signing.js";

/**
 * @typedef {{index: number, name: string, payment_key: string, memo_keys: string[]}} Member
 * @typedef {{genesis_hash: string, protocol_version: number, members: Member[], currencies: {code: string, exponent: number}[],
 *   default_lifetime_ms: number, reference: {slot: number, block: string, time: string}}} Network
 * @typedef {{id: string, debit_account: string, creditor: string, credit_account: string, amount: string, currency: string, memo?: string}} Transfer
 * @typedef {{status?: string, retry_id?: string, error?: {retryable: boolean}}} Result
 */

const TRANSFER_KIND = 1;
const MAX_ATTEMPT_COUNT = 10;
const REQUIRED_FIELDS = ["id", "debit_account", "creditor", "credit_account", "amount", "currency"];

/**
 * Refuses what this example would ignore or convert, such as expires_at, payment, or a memo that is an array.
 * @param {string} text
 * @returns {Transfer[]}
 */
function parseTransfers(text) {
  const transfers = JSON.parse(text);
  if (!Array.isArray(transfers) || transfers.length === 0) throw new Error("nothing was sent: the file is not an array of transfers");
  for (const [index, transfer] of transfers.entries()) {
    for (const field of new Set([...REQUIRED_FIELDS, ...Object.keys(transfer ?? {})])) {
      if (field !== "memo" && !REQUIRED_FIELDS.includes(field)) throw new Error(`nothing was sent: transfer ${index + 1} has the field ${field}, which this example does not support`);
      if (typeof transfer?.[field] !== "string") throw new Error(`nothing was sent: the field ${field} of transfer ${index + 1} is missing or is not a string`);
    }
  }
  return transfers;
}

/**
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<unknown>}
 */
async function callAPI(path, body) {
  const headers = { Authorization: `Bearer ${process.env.LINDQVIST_API_TOKEN}`, "Content-Type": "application/json" };
  const response = await fetch(process.env.LINDQVIST_API_URL + path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) });
  if (response.ok) return response.json();
  if (body && response.headers.has("Retry-After")) return { results: [{ error: await response.json() }] };
  throw new Error(`${path}: HTTP ${response.status}: ${await response.text()}`);
}

/**
 * @param {Network} network
 * @param {Member} debtor
 * @param {Transfer} transfer
 * @returns {import("./signing.js").Operation}
 */
function buildOperation(network, debtor, transfer) {
  const creditor = network.members.find((member) => member.name === transfer.creditor);
  const currency = network.currencies.find(({ code }) => code === transfer.currency);
  if (!creditor || !currency) throw new Error(`transfer ${transfer.id}: creditor ${transfer.creditor} or currency ${transfer.currency} is not on the ledger`);
  const operation = {
    kind: TRANSFER_KIND,
    member: debtor.index,
    id: transfer.id,
    expiresAtMs: Date.parse(network.reference.time) + network.default_lifetime_ms,
    debitAccount: transfer.debit_account,
    creditor: creditor.index,
    creditAccount: transfer.credit_account,
    amount: parseAmount(transfer.amount, currency.exponent),
    currency: currency.code,
  };
  if (!transfer.memo) return operation;
  return { ...operation, memo: encryptMemo(Buffer.from(network.genesis_hash, "hex"), operation, transfer.memo, [debtor.memo_keys, creditor.memo_keys]) };
}

/** @param {Result} result */
const isUnresolved = (result) => result.error?.retryable || result.status === "pending" || result.status === "tentative";

/**
 * @param {string} keyPath
 * @param {Network} network
 * @param {Transfer[]} transfers
 */
function signTransfers(keyPath, network, transfers) {
  const paymentKey = createPrivateKey(readFileSync(keyPath));
  const debtor = network.members.find((member) => member.payment_key === getPublicKey(paymentKey).toString("hex"));
  if (!debtor) throw new Error(`${keyPath} is not the payment key of a member`);
  const operations = transfers.map((transfer) => buildOperation(network, debtor, transfer));
  return signBatch(Buffer.from(network.genesis_hash, "hex"), network.reference, operations, paymentKey).batch;
}

const positionals = process.argv.slice(2);
if (positionals.length !== 2) throw new Error("usage: node send-batch.js PAYMENT_KEY_FILE TRANSFERS_FILE");
const [keyPath, transfersPath] = positionals;
const network = /** @type {Network} */ (await callAPI("/v1/network"));
const batch = signTransfers(keyPath, network, parseTransfers(readFileSync(transfersPath, "utf8")));

// Every attempt sends the same bytes.
for (let attemptCount = 1; ; attemptCount++) {
  const { results } = /** @type {{results: Result[]}} */ (await callAPI("/v1/batches?wait=final", { batch: batch.toString("base64") }));
  if (!results.some(isUnresolved) || attemptCount === MAX_ATTEMPT_COUNT) {
    console.log(JSON.stringify({ results }, null, 2));
    process.exitCode = results.every((result) => result.status === "final") ? 0 : 1;
    break;
  }
  await setTimeout(1000);
}

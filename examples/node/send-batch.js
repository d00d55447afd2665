// Signs the transfers of a JSON file as one batch, submits it and waits until it is final.
// Usage: LINDQVIST_API_URL=... LINDQVIST_API_TOKEN=... node send-batch.js PAYMENT_KEY_FILE TRANSFERS_FILE
// Running it again with the same IDs pays nothing twice.
import { createPrivateKey } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { encryptMemo, getPublicKey, parseAmount, signBatch } from "./signing.js";

/**
 * @typedef {{index: number, name: string, payment_key: string, memo_keys: string[]}} Member
 * @typedef {{genesis_hash: string, members: Member[], currencies: {code: string, exponent: number}[],
 *   default_lifetime_ms: number, reference: {slot: number, block: string, time: string}}} Network
 * @typedef {{id: string, debit_account: string, creditor: string, credit_account: string, amount: string, currency: string, memo?: string}} Transfer
 * @typedef {{status?: string, error?: {retryable: boolean}}} Result
 */

const TRANSFER_KIND = 1;
const MAX_ATTEMPT_COUNT = 10;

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

const [keyPath, transfersPath] = process.argv.slice(2);
if (!transfersPath) throw new Error("usage: node send-batch.js PAYMENT_KEY_FILE TRANSFERS_FILE");
const paymentKey = createPrivateKey(readFileSync(keyPath));
const network = /** @type {Network} */ (await callAPI("/v1/network"));
const debtor = network.members.find((member) => member.payment_key === getPublicKey(paymentKey).toString("hex"));
if (!debtor) throw new Error(`${keyPath} is not the payment key of a member`);
const transfers = /** @type {Transfer[]} */ (JSON.parse(readFileSync(transfersPath, "utf8")));
const operations = transfers.map((transfer) => buildOperation(network, debtor, transfer));
const { batch } = signBatch(Buffer.from(network.genesis_hash, "hex"), network.reference, operations, paymentKey);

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

import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { computeHash, encodeBytes, encodeInteger, encodeOperation, encryptMemo, getPublicKey, parseAmount, signBatch } from "./signing.js";

const { input, expected } = JSON.parse(readFileSync(new URL("../../docs/signing-vectors.json", import.meta.url), "utf8"));

const ED25519_PKCS8_PREFIX = "302e020100300506032b657004220420";
const X25519_PKCS8_PREFIX = "302e020100300506032b656e04220420";

/** @param {string} text */
const decodeHex = (text) => Buffer.from(text, "hex");
/** @param {string} pkcs8Hex */
const importKey = (pkcs8Hex) => createPrivateKey({ key: decodeHex(pkcs8Hex), format: "der", type: "pkcs8" });

test("the signing vectors are reproduced", () => {
  const genesisHash = decodeHex(input.genesis_hash);
  const [debtorKey, creditorKey] = [input.debtor, input.creditor].map((member) => importKey(ED25519_PKCS8_PREFIX + member.payment_private_key));
  /** @type {import("./signing.js").Operation[]} */
  const operations = [];
  for (const fields of input.operations) {
    operations.push({
      kind: fields.kind,
      member: input.debtor.index,
      id: fields.id,
      expiresAtMs: fields.expires_at_ms,
      debitAccount: fields.debit_account,
      creditor: input.creditor.index,
      creditAccount: fields.credit_account,
      amount: BigInt(fields.minor_units),
      currency: fields.currency,
    });
  }
  const [, withMemo, exchange] = operations;

  const secrets = { memoKey: decodeHex(input.memo.key), ephemeralKey: importKey(X25519_PKCS8_PREFIX + input.memo.ephemeral_private_key) };
  withMemo.memo = encryptMemo(genesisHash, withMemo, input.memo.text, [input.debtor.memo_keys, input.creditor.memo_keys], secrets);

  const leg = input.counter_leg;
  const terms = Buffer.concat([encodeBytes(leg.debit_account), encodeBytes(leg.credit_account), encodeInteger(BigInt(leg.minor_units)), Buffer.from(leg.currency)]);
  const exchangeMessage = Buffer.concat([Buffer.from("lindqvist/exchange\0"), genesisHash, encodeOperation({ ...exchange, payload: terms })]);
  exchange.payload = Buffer.concat([terms, getPublicKey(creditorKey), sign(null, exchangeMessage, creditorKey)]);

  const { digest, message, signature, batch } = signBatch(genesisHash, input.reference, operations, debtorKey);
  const actual = {
    memo_envelope: withMemo.memo.toString("hex"),
    exchange_message: exchangeMessage.toString("hex"),
    operations: operations.map((operation) => encodeOperation(operation).toString("hex")),
    operation_hashes: operations.map((operation) => computeHash(encodeOperation(operation)).toString("hex")),
    digest: digest.toString("hex"),
    message: message.toString("hex"),
    signature: signature.toString("hex"),
    batch: batch.toString("base64"),
  };
  assert.deepEqual(actual, expected);
});

test("amounts are never rounded", () => {
  assert.equal(parseAmount("12.5", 2), 1250n);
  assert.equal(parseAmount("500.00", 0), 500n);
  for (const amount of ["1.001", "-1", "1,5", "1e3", ""]) assert.throws(() => parseAmount(amount, 2), RangeError);
  assert.throws(() => encodeInteger(2n ** 64n), RangeError);
});

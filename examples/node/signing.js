// Encodes, encrypts and signs operations as docs/reference/signing.md specifies, with the standard library only.
import { createCipheriv, createHash, createPublicKey, diffieHellman, generateKeyPairSync, hkdfSync, randomBytes, sign } from "node:crypto";

/** @typedef {import("node:crypto").KeyObject} KeyObject */

/**
 * @typedef {object} Operation
 * @property {number} kind 1 for a transfer.
 * @property {number} member The index of the signing member.
 * @property {string} id A UUID.
 * @property {number} expiresAtMs Unix time.
 * @property {string} debitAccount
 * @property {number} creditor The index of the credited member.
 * @property {string} creditAccount
 * @property {bigint} amount Minor units.
 * @property {string} currency
 * @property {Buffer} [memo] A result of encryptMemo.
 * @property {Buffer} [payload] Only for an exchange.
 */

const MAX_MEMO_SIZE_BYTES = 2048;
const EPHEMERAL_FORMAT = 2;
const COMMITMENT_PURPOSE = 2;
const WRAPPING_PURPOSE = 3;

// Nodes decrypt faster if memos share this key. A long-running program replaces it with each reference block.
const ephemeralKey = generateKeyPairSync("x25519").privateKey;

/** @param {Buffer[]} parts */
export const computeHash = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

/** @param {KeyObject} privateKey */
export const getPublicKey = (privateKey) => Buffer.from(String(createPublicKey(privateKey).export({ format: "jwk" }).x), "base64url");

/**
 * Encodes an unsigned 64-bit integer as minimal LEB128.
 * @param {number | bigint} value
 */
export function encodeInteger(value) {
  let remainder = BigInt(value);
  if (remainder !== BigInt.asUintN(64, remainder)) throw new RangeError(`${value} is not an unsigned 64-bit integer`);
  const bytes = [];
  for (; remainder >= 0x80n; remainder >>= 7n) bytes.push(Number(remainder & 0x7fn) | 0x80);
  return Buffer.from([...bytes, Number(remainder)]);
}

/** @param {string | Buffer} value */
export const encodeBytes = (value) => Buffer.concat([encodeInteger(Buffer.byteLength(value)), Buffer.from(value)]);

/** @param {string} id */
function encodeID(id) {
  if (!/^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i.test(id)) throw new RangeError(`id ${JSON.stringify(id)} is not a UUID`);
  return Buffer.from(id.replaceAll("-", ""), "hex");
}

/**
 * Converts a decimal string to minor units without rounding.
 * @param {string} amount
 * @param {number} exponent
 */
export function parseAmount(amount, exponent) {
  const match = typeof amount === "string" && new RegExp(`^(\\d+)(?:\\.(\\d{0,${exponent}})0*)?$`).exec(amount);
  if (!match) throw new RangeError(`amount ${JSON.stringify(amount)} is not a decimal string with at most ${exponent} decimal digits`);
  return BigInt(match[1] + (match[2] ?? "").padEnd(exponent, "0"));
}

/** @param {Operation} operation */
export function encodeOperation(operation) {
  return Buffer.concat([
    encodeInteger(operation.kind),
    encodeInteger(operation.member),
    encodeID(operation.id),
    encodeInteger(operation.expiresAtMs),
    encodeBytes(operation.debitAccount),
    encodeInteger(operation.creditor),
    encodeBytes(operation.creditAccount),
    encodeInteger(operation.amount),
    Buffer.from(operation.currency),
    encodeBytes(operation.memo ?? ""),
    ...(operation.payload ? [encodeBytes(operation.payload)] : []),
  ]);
}

/**
 * Returns the envelope of a memo that only the debtor and the creditor can read.
 * @param {Buffer} genesisHash
 * @param {Operation} operation
 * @param {string} text Not empty.
 * @param {string[][]} memoKeys The memo_keys of the debtor and of the creditor.
 * @param {{memoKey: Buffer, ephemeralKey: KeyObject}} secrets Pass them only to reproduce a test vector.
 */
export function encryptMemo(genesisHash, operation, text, memoKeys, secrets = { memoKey: randomBytes(32), ephemeralKey }) {
  const plaintext = Buffer.from(text);
  if (plaintext.length > MAX_MEMO_SIZE_BYTES) throw new RangeError(`memo size ${plaintext.length} exceeds the maximum ${MAX_MEMO_SIZE_BYTES}`);
  const generations = Buffer.from(memoKeys.map((keys) => keys.length - 1));
  const indexes = Buffer.from([operation.member, operation.creditor].flatMap((index) => [index >> 8, index & 0xff]));
  /** @type {(purpose: number, key: Buffer, value: Buffer) => Buffer} */
  const deriveValue = (purpose, key, value) => computeHash(Buffer.of(16 * EPHEMERAL_FORMAT + purpose), key, genesisHash, indexes, encodeID(operation.id), generations, value);
  const commitment = deriveValue(COMMITMENT_PURPOSE, secrets.memoKey, computeHash(plaintext));
  const wrappedKeys = memoKeys.map((keys) => {
    const publicKey = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "X25519", x: Buffer.from(keys[keys.length - 1], "hex").toString("base64url") } });
    const secret = Buffer.from(hkdfSync("sha256", diffieHellman({ privateKey: secrets.ephemeralKey, publicKey }), "", "lindqvist/memo", 32));
    return deriveValue(WRAPPING_PURPOSE, secret, commitment).map((byte, index) => byte ^ secrets.memoKey[index]);
  });
  const ciphertext = createCipheriv("aes-256-ctr", secrets.memoKey, Buffer.alloc(16)).update(plaintext);
  return Buffer.concat([Buffer.of(EPHEMERAL_FORMAT), generations, commitment, getPublicKey(secrets.ephemeralKey), ...wrappedKeys, ciphertext]);
}

/**
 * @param {Buffer} genesisHash
 * @param {{slot: number, block: string}} reference
 * @param {Operation[]} operations
 * @param {KeyObject} paymentKey
 */
export function signBatch(genesisHash, reference, operations, paymentKey) {
  const header = Buffer.concat([getPublicKey(paymentKey), encodeInteger(reference.slot), Buffer.from(reference.block, "hex"), encodeInteger(operations.length)]);
  const encodedOperations = operations.map(encodeOperation);
  const digest = computeHash(header, ...encodedOperations.map((encoded) => computeHash(encoded)));
  const message = Buffer.concat([Buffer.from("lindqvist/batch\0"), genesisHash, digest]);
  const signature = sign(null, message, paymentKey);
  return { digest, message, signature, batch: Buffer.concat([header, ...encodedOperations, signature]) };
}

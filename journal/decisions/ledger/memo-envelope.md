# Memo envelope

**Status:** In force. Protocol version 3 added [verifiable formats](../../bugs/receipt-proves-unreadable-memo.md), and version 4 [descriptors](detached-memos.md).

## Problem

The whole node has 20 µs per transfer. A retry must give the same operation, one ID may be encrypted with two texts, and
a receipt must be able to prove one text that neither party can contradict.

## Options

Measured with `go test -run '^$' -bench . -cpu 1 ./internal/memo`, once, on a shared machine.

| Option | Result |
|---|---|
| An ephemeral X25519 key per memo | 160 to 215 µs to encrypt and 53 to 60 µs to decrypt, and random. Clients, which hold no memo key, used this at first; see below. |
| AES-GCM under the pairwise secret, with the ID as nonce | Not built. Two texts under one ID reuse the nonce, disclosure gives away every memo of the pair, and a GCM tag can be valid under two keys. |
| A key per memo from the cached pairwise secret and a salt that depends on the text; AES-CTR; a hash commitment as the tag | Chosen: 1.4, 2.0 and 4.1 µs for 40, 450 and 2,048 bytes, and 51 bytes of overhead. |

The goal was 1 µs, and it is missed. The text is hashed once, and the salt and the commitment share that digest. The
fixed part is three derivations of two SHA-256 blocks each, an AES key schedule, and 1 KB that the standard library
allocates for the cipher and its stream. A key per memo, which disclosure needs, rules out caching the cipher.

## One ephemeral key per client signer

Timing each feature on a ledger of 10 million entries found one read above the 50 ms limit: a statement page of 1,000
client-signed transfers took 67 to 90 ms (four medians of 31), against 12 to 14 ms if the node had signed them. The guess had
been that the ledger's size would hurt. It did not: the page was as slow on an empty ledger, and the difference was 1,000
key agreements. The same 55 µs fell on every answer and event of such a transfer.

| Option | Result |
|---|---|
| Decrypt a page in parallel | Not built. A node has about one core. |
| Store each memo key at commit | Not built. It moves the cost to the commit path, and puts keys in the member's history. |
| End a page after a number of key agreements | Not built. It shortens the pages and saves nothing. |
| One ephemeral key per batch | Not built. It gains nothing when each transfer is signed alone. |
| One ephemeral key per signer, with the secrets cached on both sides | Chosen. The page takes 9.4, 9.6 and 15.7 ms (medians of 11), encryption 3 to 8 µs and decryption 2 to 6 µs. |

In the same three runs, the first read of a page with a new key per memo took 48, 65 and 70 ms. A client in another
language that works that way still causes this. All runs were on a machine with four times more runnable threads than cores.

The first format masked the memo key with a pad derived from the ephemeral key and the ID. With a shared ephemeral key,
two memos under one ID would have had one pad, and a receipt for one would have disclosed the other. The pad now derives
from the commitment, which depends on the random memo key. The cost is that a signer's memory can decrypt what that signer
encrypted, and that members can group memos by signer.

The construction uses standard primitives but is the project's own composition, and no cryptographer has reviewed it.

## A memo that the creditor cannot decrypt

A debtor can wrap a wrong key for the creditor, and later show a final receipt with the text. These remedies were compared by reasoning.

| Option | Why not |
|---|---|
| The receipt proves the key agreement | The verifier must then derive the memo key from the shared secret, which opens every memo of that pair or signer. |
| The same with an ephemeral key per memo | Measured above: eight to ten times the CPU of a whole transfer. |
| A zero-knowledge proof of the derivation | A proof system for X25519 and SHA-256 in every verifier. |
| The ledger rejects such a memo | It cannot decrypt. |
| The creditor's node objects on the ledger | A receipt cannot prove that no objection follows. |

Without a signature of the creditor, a receipt therefore cannot show that the memo was readable. The fault was that it looked the same either way.
Verification now lists the memo's signers. It derives them from the proof, so receipts of release 0.1.0 get the list too.

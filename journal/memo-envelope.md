# Memo envelope

## Problem

The whole node has 20 µs per transfer. A retry must give the same operation, one ID may be encrypted with two texts, and
a receipt must be able to prove one text that neither party can contradict.

## Options

Measured with `go test -run '^$' -bench . -cpu 1 ./internal/memo`, once, on a shared machine.

| Option | Result |
|---|---|
| An ephemeral X25519 key per memo | 160 to 215 µs to encrypt and 53 to 60 µs to decrypt, and random. Kept for clients only, which hold no memo key. |
| AES-GCM under the pairwise secret, with the ID as nonce | Not built. Two texts under one ID reuse the nonce, disclosure gives away every memo of the pair, and a GCM tag can be valid under two keys. |
| A key per memo from the cached pairwise secret and a salt that depends on the text; AES-CTR; a hash commitment as the tag | Chosen: 1.4, 2.0 and 4.1 µs for 40, 450 and 2,048 bytes, and 51 bytes of overhead. |

The goal was 1 µs, and it is missed. The text is hashed once, and the salt and the commitment share that digest. The
fixed part is three derivations of two SHA-256 blocks each, an AES key schedule, and 1 KB that the standard library
allocates for the cipher and its stream. A key per memo, which disclosure needs, rules out caching the cipher.

The construction uses standard primitives but is the project's own composition, and no cryptographer has reviewed it.

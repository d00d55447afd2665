# A receipt confirmed a memo that the creditor could not read

Found by an independent tester (a model), testing the known issues. The reproducer is `receipt-proves-unreadable-memo`.

**Symptom.** A debtor wrapped the memo key wrongly for the creditor, and `receipt verify --expect memo=...` exited with 0.

**Cause.** No third party can rebuild the creditor's part of formats 1 and 2. Its secret would open other memos too.

**Fix.** An expected memo now needs proof that the creditor can decrypt it, or `--allow-unverified-memo`. The proof is the creditor's signature, or an envelope of
the new formats 3 and 4, whose ephemeral key follows from the memo key. The verifier rebuilds that envelope.

| Option | Result |
|---|---|
| Format 2 with a derived ephemeral key, which 0.2.0 could read | Not built. A receipt of version 2 proves no memo keys, so the verifier lacks the creditor's. Every read would also need a key agreement. |
| The memo keys in the roster of version 3 | Not built. Receipts would grow with every rotation. |
| The creditor's public key in the envelope, checked by version 3 | Chosen. Format 3 keeps the salt, so only a dishonest envelope costs its reader a key agreement. |
| A verifiable envelope for every memo | Built first. Sealing took 197 µs on a machine with a load average of 108, and about 2 µs in format 1. The largest member's 8,000 transfers/s in `burst-40k` would take its node's one core. |
| At most 500 per second and sender | Chosen. The others keep the old formats, so their receipts need the flag. |

**Cost.** A verifiable memo takes 96 more bytes from a node and 32 from a client, and two or three key agreements. Reading format 4 takes one.
A program that expects a memo of versions 1 and 2, of format 2, or beyond the rate must add the flag.

**Tests.** `TestExpectedMemoFailsIfTheCreditorCannotDecryptIt`, `TestExpectedMemoOfANodeOrSignerIsProvenInVersion3`, `TestCreditorOpensEveryAlteredEnvelopeThatStillVerifies`,
`TestVerifiableEnvelopesKeepTheirEncoding`.

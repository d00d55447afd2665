# Attested IDs

**Status:** In force from protocol version 5.

## Problem

Execution forgets an ID after the duplicate window, and only the member's node remembers it. A signing client that repeated an old ID at another member's node had it [paid again](../../bugs/faulty-node-pays-old-id-again.md).
Honest producers then began to drop such batches, but a faulty producer could still include one. Validity cannot depend on what a node has pruned.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Execution remembers every undated ID | 12 GB per day at the peak rate, in every snapshot. |
| Execution refuses old and undated IDs | A UETR could not be an ID, and a new ID from last week could not pay. |
| More than a third of the signers attest that an ID is unused | It would also let undated IDs fail over. It needs a round trip, new messages, and signers that keep all history. |
| A voucher as an operation of its own | It must execute first, so it needs an order between batches, and a table with a limit. |
| The node's identity key signs every batch with such an ID | The first proposal. It doubles the signatures of every member that uses UETRs. |
| A batch extension under the payment key | A node without the payment key cannot add it. A new tag would also decode inside proofs and cancellations, which changes the frozen versions. |
| A marker under the payment key for a node's own batches, and a countersignature for a client's | Chosen. |

## Decision

[Signing](../../../docs/reference/signing.md#attestation) has the rule and the bytes.

- A node marks every batch that it signs, for 2 bytes. An external signer sees only the digest, so it needs no change. Marking only where needed would leave that path unused in every young test ledger.
- The countersigned batch has a digest of its own. With the client's digest, a faulty producer could include the bare copy, and every honest producer would drop the attested one as a repeat.
- A missing attestation gives the existing outcome `unauthorized`, without a position. The router already sends such a batch again, and attests it with its current key.
- The test depends on the batch's reference and not on the time of execution, so that a relaying node can refuse exactly what execution would ignore.
- A ledger that is younger than half its window has forgotten nothing, and needs no attestation. That keeps a refusal from being given where execution can know. It also means that a test ledger accepts what an old one refuses; the Go client applies the stricter rule always.
- A successor needs it for an ID that is not dated after the member's last ID on a predecessor.
- Decisions, recalls, revocations and governance are exempt, so that a member whose nodes are down can still use them. Their second entry moves no money.
- A batch that cites version 4 is exempt, so that a pending one keeps its outcome. The gap therefore ends `max_lifetime_ms` after the activation for payments, and half a window after it for `expired` entries.
- The same attestation covers [a return's stated total](../../bugs/evicted-total-permits-excess-return.md).

## What went wrong on the way

- The first markers were the operation counts 2,001 and 2,002. A batch with one operation too many then got an error about trailing bytes. They are now counts that no batch of 512 KiB can have.
- The router attests whatever the outbox gives it, and the outbox adopted a forwarded batch for its expired operations without regard to the others. A faulty peer could so have had the debtor's own node send a paid ID, which also bypassed the producers' check on version 4.
- At the activation, the router could countersign a batch whose external signer had not signed it yet, and so send an invalid signature. It was found by reading; `TestBatchThatAwaitsAnExternalSignerKeepsItsSignature` shows it.
- The countersignature first counted toward the size limit of a batch. The released Go client fills a batch to within 57 bytes of that, so a node refused some of its full batches. The limit now excludes it, and a block with room for one batch has 98 bytes more if its limit is exactly one batch.
- The auditor rebuilds batches from entries, and failed on every ledger older than 12 hours until it counted them as attested. An export does not show attestations, as it shows no signature. The audit still lists each ID that took effect twice.

## Cost

One more signature and 98 bytes for a client-signed batch with an undated or old ID. Another member's node refuses such a batch with 410, although one with all history used to accept it. No time was measured.

## Left

The rule trusts an ID's time, which version 3 did not enforce. An ID that was paid then, more than `max_lifetime_ms` ahead of its time, can be [paid again](../../bugs/version-3-future-id-pays-again.md) by a faulty producer if its client repeats it there around that time.
Requiring [the suffix](../../bugs/unverifiable-id-pays-twice.md) in execution would close that, but end the failover of every existing client on such a ledger.

# A faulty producer can pay an ID again that version 3 paid ahead of its time

**Found by** a model, while designing [attested IDs](../decisions/payments/attested-ids.md).

**Symptom.** A client with a wrong clock pays on version 3 with an ID that is dated more than 12 hours ahead. Around that time, it signs the ID again and sends it to a faulty node of another member. The ID pays twice, also on version 5.

**Cause.** Execution and the producers took a recent time in an ID as proof that it has no old entry. Version 3 did not enforce that time.

**Fix.** Partial. On a ledger that started before version 4, a producer now looks up recent IDs of a relayed batch too, and drops the batch if it holds an old entry. The index has each run's latest ID time, so a new ID costs no read.

**Open.** A faulty producer, or a faulty relay if the producers have pruned the entry, still pays it. The state has no trace of such an ID. Execution could require [the suffix](unverifiable-id-pays-twice.md) in every unattested ID,
but that would end the failover of all existing clients on such a ledger, for good. The audit lists the ID.

**No fix is possible through version 5.** The faulty producer's block is valid, and execution must pay an ID that the state does not have. Two ways around that were considered, and not built:

- Signers that find the old entry could refuse to certify the block. Signers that have pruned it would certify, so the result would depend on their retention, and one such batch could stall finality.
- The member's node could send a cancellation of the ID, so that the duplicate window has it when its time comes. The paid ID would then have a second, `cancelled` entry with a valid receipt, and a producer could still order the payment first.

**Tests.** `TestBatchMayRepeatAnIDThatVersion3PaidAheadOfItsTime`. `TestIDThatVersion3PaidAheadOfItsTimeStillNeedsNoAttestation` shows what is open.

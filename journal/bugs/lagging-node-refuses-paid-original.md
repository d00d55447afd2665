# A lagging node refused a paid return for good

Found by an independent tester (a model), checking the record of clients' requests. The reproducer is `lagging-node-refuses-paid-original`.

**Symptom.** A node that was one checkpoint behind gave a permanent 409 for the repeat of a final return, and for the acceptance of a reserved retry.

**Cause.** It took an original that was expired, lacked funds or was reserved for one that can never be paid.

**Fix.** It waits up to 1 s for a later checkpoint, as it does for an unknown original. The 409 is then `retryable`, and a 503 on a node that is not current. The same holds for a receipt
at a position beyond the node's ledger.

**Cost.** The refusal of a return for such an original takes 1 s.

**Tests.** `TestOriginalThatCanStillBePaidIsNotRefusedPermanently`, `TestOriginalThatCannotBePaidIsRefusedPermanently`.

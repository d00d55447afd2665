# The receipt of a transfer that was reserved before a gap got 410

Found by an independent tester (a model), testing storage and the archive. The reproducer is `receipt-across-backfilled-gap-is-gone`.

**Symptom.** The look-up said `final` and the node had no gap, but the receipt was permanently refused.

**Cause.** The reservation's audit path in its decision's checkpoint needs Merkle nodes from inside the former gap, and nothing fetched them.

**Fix.** A receipt that the stored checkpoint cannot give is proven in the head, with the paths fetched from the peers and stored.

That left the node unable to prove its earlier entries to a peer that backfills. So once a gap closes, it fetches the audit path of its last entry before the gap, which completes the paths of all earlier ones.

**Cost.** The first such receipt can take seconds.

**Tests.** `TestReceiptProvesAReservationBeforeAGap`. `TestReceiptProvesAReleasedReservationBeforeAGapAtBothParties`, `TestBackfillCompletesTheAuditPathsOfTheEntriesBeforeTheGap`.

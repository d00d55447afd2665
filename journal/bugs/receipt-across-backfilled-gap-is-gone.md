# The receipt of a transfer that was reserved before a gap got 410

Found by an independent tester (a model), testing storage and the archive. The reproducer is `receipt-across-backfilled-gap-is-gone`.

**Symptom.** The look-up said `final` and the node had no gap, but the receipt was permanently refused.

**Cause.** The reservation's audit path in its decision's checkpoint needs Merkle nodes from inside the former gap, and nothing fetched them.

**Fix.** A receipt that the stored checkpoint cannot give is proven in the head, with the paths fetched from the peers and stored.

**Cost.** The first such receipt can take seconds.

**Tests.** `TestReceiptProvesAReservationBeforeAGap`.

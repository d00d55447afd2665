# An ID with many retries became unknown

Found by an independent tester (a model), testing the fixes of storage and IDs. The reproducer is `many-retries-block-listing`.

**Symptom.** An unpaid ID with 259 retries before the ID index got 410 and 503 for good, and ended its member's listings. Release 0.2.0 did not have this bug.

**Cause.** [`Store.ResolveID`](../decisions/payments/id-resolution.md) gave up after 256 earlier entries in the member history, although the node held them all.

**Fix.** It reads them all. The bound remains only for markers under the ID's own key that are read from blocks.

**Cost.** The look-up of such an ID makes one query of the member history per retry. An ID gains at most one retry per chain block.

**Tests.** `TestIDWithManyRetriesKeepsItsStateBeforeTheIDIndex`.

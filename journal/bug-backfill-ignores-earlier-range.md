# The backfill ignored history from before a snapshot

Found by an independent tester (a model), testing storage. The reproducer is `backfill-ignores-earlier-range`.

**Symptom.** Two members together held the whole ledger, but a gap stayed open at the part that one of them held from before its own
snapshot.

**Cause.** A holder served only its current range. It also cannot prove an earlier range in the latest ledger, because the Merkle nodes
of its own gap are missing.

**Fix.** A holder serves each of its ranges. If a page comes back empty, the requester asks for a proof in the ledger that ends with
the page, and adds the later nodes from its own Merkle file and archive. It still checks the result against its own log root. That also
works with a lagging holder, and needs no new message.

The backfill also tries every gap, not only the last.

**Open.** Running balances are derived backward. A later gap that nobody holds still blocks an earlier one from the first page with an
account that has no posting between the two.

**Cost.** A second request for each such page.

**Tests.** `TestBackfillUsesARangeFromBeforeTheHoldersSnapshot`, `TestEarlierGapIsFilledUnlessALaterOneHidesItsBalances`.

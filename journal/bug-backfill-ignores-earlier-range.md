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

Running balances are derived backward, so a later gap that nobody holds still blocked an earlier one if an account had no posting between
them. The node now scans such a gap first, sums each account's postings, and adds them to its last earlier balance or its opening balance.

That left history with unheld ranges on both sides and no posting between. We first took that balance for unknowable, but the node had it until
it installed the second snapshot. An installation beside an open gap now stores the member's balances first. An unauthenticated restore discards them.

`restore --fill-gaps` had [the same mistake](bug-fill-gaps-ignores-earlier-gap.md).

**Open.** Release 0.2.0 stored no such balances, and nothing can recover them. The entries could be stored without one, but every line of the
history has a balance, and correcting it later rewrites the log once per page. The expected-failure script deletes the file to show that case.

**Cost.** A second request for each page from an earlier range. A scanned gap is downloaded twice, and the first one needs `balances_file`.

**Tests.** `TestBackfillUsesARangeFromBeforeTheHoldersSnapshot`, `TestEarlierGapIsFilledUnlessALaterOneHidesItsBalances`,
`TestScannedGapIsFilledAlthoughALaterOneHidesItsBalances`, `TestBalanceBetweenTwoOpenGapsStaysUnknown`,
`TestBalancesStoredAtAnInstallationLetAnEarlierGapBeFilled`.

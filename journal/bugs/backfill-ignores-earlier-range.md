# The backfill ignored history from before a snapshot

Found by an independent tester (a model), testing storage.

**Symptom.** Two members together held the whole ledger, but a gap stayed open at the part that one of them held from before its own
snapshot.

**Cause.** A holder served only its current range. It also cannot prove an earlier range in the latest ledger, because the Merkle nodes
of its own gap are missing.

**Fix.** A holder serves each of its ranges. If a page comes back empty, the requester asks for a proof in the ledger that ends with
the page, and adds the later nodes from its own Merkle file and archive. It still checks the result against its own log root. That also
works with a lagging holder, and needs no new message.

The backfill also tries every gap, not only the last.

Running balances are derived backward, so a later gap that nobody holds still blocked an earlier one if an account had no posting between
them. Release 0.3.0 scanned such a gap first, summed each account's postings, and added them to its last earlier balance or its opening balance.

That left history with unheld ranges on both sides and no posting between. We first took that balance for unknowable, but the node had it until
it installed the second snapshot. An installation beside an open gap now stores the member's balances first. An unauthenticated restore discards them.

`restore --fill-gaps` had [the same mistake](fill-gaps-ignores-earlier-gap.md).

**Gaps of release 0.2.0.** That release stored no such balances, so 0.3.0 did not store entries that it could prove, only because their balances were unknown.

| Option | Result |
|---|---|
| Store a false balance, and correct it later | It rewrites the log once per page. |
| Store no balance | A holder that is down for a minute would cost those statements for good. |
| Store a relative balance | Chosen. |

A relative balance is the difference from the unknown balance at a later *base position*, which the line states. A read resolves the base from the next known
balance, or else from the previous one, for which a binary search finds the first line of that base. Only while gaps hide both does a statement get 410.
That made the scan and its second download unnecessary, and they are deleted.

Release 0.3.0 cannot decode such a line. A ledger that is still read-only must stay in its format, so there the page waits for the activation of version 3.

**Cost.** A second request for each page from an earlier range. A statement page with relative balances takes one more index query, or about one per bit of its
position while the later gap is open. Other lines keep their encoding.

**Tests.** `TestBackfillUsesARangeFromBeforeTheHoldersSnapshot`, `TestEarlierGapIsFilledBeforeALaterOne`,
`TestBalancesStoredAtAnInstallationLetAnEarlierGapBeFilled`, `TestEntriesBetweenTwoOpenGapsAreStoredWithoutBalances`, `TestReadOnlyLedgerStoresNoRelativeBalance`.

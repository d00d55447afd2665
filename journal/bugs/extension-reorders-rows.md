# An extension or an early retry paid later rows of a bulk request first

Two leads of an independent tester (a model), testing a record of clients' requests. Another tester then showed the second on real nodes (`row-overtakes-lagging-retry`), and that reproducer passes.

**Symptom.** An account covered 2 of 15 rows. After a repeat of the request with a later `expires_at`, the first row was rejected and later ones were paid.
In the other case, a row whose `retry_of` was beyond the node's ledger got 503, and a later row took its funds.

**Cause.** The extension of a row that had already left went to the router as a single operation, which splits operations into smaller batches than the first one.
The 503 was not among the refusals that postpone other rows.

**Fix.** The repeat holds such extensions like new rows. It does not after a row that another request holds, since the two could wait for each other if the
repeat states another order. The 503 postpones the rows that compete for its account. It postpones no others, because the `retry_of` may be wrong for good.

A node without a current checkpoint also gives 503 for an item that its outdated state cannot validate, such as one for a new member. The later transfers of that request now get the same 503.

**Cost.** None measured.

**Tests.** `TestExtensionOfRowsInTransitKeepsTheirOrder`, `TestRowDoesNotTakeTheFundsOfARetryBeyondTheNodesLedger`, `TestNoRowFollowsAnItemThatAStaleNodeCannotBuild`.

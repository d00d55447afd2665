# A cancelled transfer was listed against the description

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** The API's description said that a cancelled ID has no row in `GET /v1/transfers`. It has one, `rejected` with `DS02`, if the cancelling node held the transfer.

**Cause.** The text predated cancellations that hold their attempt.

**Fix.** The description was changed first, to keep an acknowledged transfer in the listing. But whether a cancelled ID had a row still depended on the node that cancelled it, so a reconciliation could rely on neither.
The listing now omits every cancellation, as the released description says. That first gave empty pages after a cancelled file, so a page now reads on until it has a row, within a limit.

**Cost.** A cancelled transfer is found by its `rejection` event, a look-up or a search, and no longer with `status=rejected`.

**Tests.** `TestCancellationEndsAPendingOrUnusedID` and `TestPageOfAListingContinuesPastCancelledIDs`.

# A listing had a row for a cancelled ID

Found by an independent tester (a model), testing with a record of clients' requests.

It is the same bug as [cancelled-transfer-is-listed](cancelled-transfer-is-listed.md). The test is `TestPageOfAListingContinuesPastCancelledIDs`.

# An altered backup without a signature was said to pass verification (gone)

Found by an independent tester (a model), testing the known issues, in the table of [backup verification](../decisions/storage/backup-verification.md#what-no-backup-can-prove). It has no reproducer.

**Report.** Three alterations pass `restore`: removed pruned entries whose postings sum to zero, a changed time of version 1, and an added expiry.

**Result.** They do pass `restore`, but release 0.4.0 already serves none of them as fact, and the table had not been updated. The first start makes all pruned history a gap, which the backfill compares with the peers' ledger, times included.
An expiry is kept only if the ledger has its marker. Nothing was changed.

**Tests.** `TestPrunedHistoryOfAnUnauthenticatedBackupIsAGapFromTheFirstStart`, `TestBackfillCompletesAnUnverifiedHistory`, `TestOwnEntriesCompleteAnUnverifiedHistory`, `TestUnauthenticatedOutboxKeepsOnlyExpiriesThatTheLedgerConfirms`.

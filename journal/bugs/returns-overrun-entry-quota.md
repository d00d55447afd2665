# A node accepted more returns than the entry quota admits

Found by an independent tester (a model), testing the ledger. The reproducer is `returns-overrun-entry-quota`.

**Symptom.** About 18,500 returns stayed `pending` and were never sent again.

**Cause.** Admission counted one entry for each pending operation, but a return takes 20. The router released a batch that had found the bucket empty.

**Fix.** Admission subtracts the cost of the pending returns. The router holds such a batch, and sends it again once the member's allowance covers it.

**Cost.** None.

**Tests.** `TestPendingReturnsCountTowardTheEntryQuota`, `TestOperationThatFindsTheEntryBucketEmptyIsResent`.

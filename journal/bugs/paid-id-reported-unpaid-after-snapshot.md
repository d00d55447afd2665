# A node reported paid IDs as unpaid after a snapshot

Found by an independent tester (a model), testing storage. The reproducer is `paid-id-reported-unpaid-after-snapshot`.

**Symptom.** Another member's node gave `expired` and `rejected` for IDs whose retries were paid while it was down.

**Cause.** It took the last entry that it held for the last entry of the ID.

**Fix.** [`Store.ResolveID`](../decisions/payments/id-resolution.md) is unknown if an attempt can follow that entry and the later history is not covered. The repeat of an expired batch whose lifetime is not covered also gets 410, where it got `DT01`.

**Cost.** Such a node gives 410 also for an ID that was never retried. The rejection's receipt remains available by `position`.

**Tests.** `TestUnpaidAttemptIsNotReportedIfMissingHistoryFollowsIt`, `TestRepeatOfAnOldBatchIsNotTooLateAtANodeWithoutItsEntry`.

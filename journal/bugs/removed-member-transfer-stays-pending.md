# A removed member's transfer stayed `pending` after its backfill

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** An acknowledged transfer that had reached no block stayed `pending` until another restart.

**Cause.** The outbox checked its waiting records only at a start and after a commit. The backfill ends later, and no commit follows a removal, a closing or the start of a stall.

**Fix.** While it has records and the history has a gap, the outbox compares the number of gaps once per second, and checks the records when that changes.

**Cost.** None.

**Tests.** `TestBackfillResolvesAnAcknowledgedTransferWithoutACommit`.

# The start blocked for minutes on old outbox records

Found by an independent tester (a model), testing storage. The reproducer is `start-hangs-after-state-is-moved-out`.

**Symptom.** With 60,000 old transfers in the log, the API stayed closed for 497 s.

**Cause.** The sweep stored an unknown outcome for each, with its own fsync and flush.

**Fix.** The member's own records now wait for the backfill, with no write and no repeated look-up. The unknown outcomes of other members' batches are written in one batch.

**Cost.** None.

**Tests.** `TestRecordsThatAwaitABackfillCostNoWriteAndNoRepeatedLookup`, `TestAttemptOutsideTheIndexIsNotReportedExpired`.

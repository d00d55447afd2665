# A history gap refused decisions

Found by an independent tester (a model), testing known issues. The reproducer is `history-gap-refuses-decisions`.

**Symptom.** The creditor could not accept a new reservation during a backfill, so it timed out.

**Cause.** Only governance actions and token revocations were exempt from the refusal of IDs that may have been paid.

**Fix.** Decisions of open reservations, recalls, their refusals and account policies are exempt too. None can move money twice.

**Cost.** None.

**Tests.** `TestGapRefusesOnlyWhatCanPayTwice`.

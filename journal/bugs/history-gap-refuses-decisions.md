# A history gap refused decisions

Found by an independent tester (a model), testing known issues. The reproducer is `history-gap-refuses-decisions`.

**Symptom.** The creditor could not accept a new reservation during a backfill, so it timed out.

**Cause.** Only governance actions and token revocations were exempt from the refusal of IDs that may have been paid.

**Fix.** Decisions of open reservations are exempt too, and so are recalls and their refusals that cannot be in the gap.
Exempting every recall and account policy caused [another bug](repeated-policy-reopens-account-in-gap.md).

**Cost.** None.

**Tests.** `TestGapRefusesOnlyWhatCanPayTwice`.

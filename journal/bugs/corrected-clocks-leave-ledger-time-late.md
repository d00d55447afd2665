# A signer with a right clock could not join signers that had started late

**Found by** an independent tester (a model), testing the fix of [clock-step-in-partition-jumps-ledger-time](clock-step-in-partition-jumps-ledger-time.md), of which it is a regression.

**Symptom.** After an outage, two of four signers started 40 s late, and their clocks were corrected. A third started with a right clock, and the fourth stayed down. No node paid for 40 s, and the third refused for minutes.

**Cause.** The two follow no forward step alone, and the third stepped back only with a quorum of others. So the quorum had no common time.

**Why the two cannot follow.** They would see exactly the same if they had started right, a bad time server had then stepped them ahead, and the third had started with that wrong time. That case is within the assumptions, and a jump of ledger time cannot be undone.

**Fix.** The third yields. A signer that has measured a quorum for 5 s, of which no more than a third is at its time or later, steps back to the latest time that more than a third show. It never goes before the last checkpoint.
Within the assumptions, more than a third of the signers are up, honest and right, so the rule does not apply.

**Cost.** Payments work at once, but ledger time lags, and catches up by 3 s per minute. The [runbook](../../docs/runbook.md#wrong-ledger-time) ends that sooner.

**Test.** `TestSignerStepsBackOnlyIfItsQuorumHasNoOtherCommonTime`. The tester's script on real processes passes.

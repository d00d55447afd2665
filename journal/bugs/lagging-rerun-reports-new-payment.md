# A rerun at a lagging node reported a paid row as new

**Found by** an independent tester (a model), testing payment files.

**Symptom.** A file that was paid at the primary ran again at a secondary that was 2 s behind. Both runs had `already_sent` false. No money moved twice.

**Cause.** Only the plan's look-up set that mark.

**Fix.** An entry is also a repeat if it precedes the run's first submission, and has another expiry than the attempt that the node stored. Each condition alone errs: the first with a local clock that is ahead, the second after a failover within one run.

That still missed one rerun of three. Default expiries are whole slots, and a node that is cut off stays at the slot of the first submission, so both attempts were equal. A secondary's default expiry is now 1 ms earlier.
Comparing the entry's time with the node's `accepted_at` was rejected by reasoning: a late block would mark a new payment as a repeat.

That left reruns in which both runs state the same expiry, or use two secondaries at one slot. The attempts can then be equal in every byte, so no comparison can tell them apart.
Each secondary now has its own offset. With a stated expiry, a run that waits passes a barrier first, and builds its plan again if a row has an attempt by then. A barrier in every run was rejected: it adds a round of finality to each file, and a node that is cut off would store nothing.
The first version let the barrier use up a short deadline, which an earlier reproducer showed. A file with a row that expires within 36 s now passes none, and relies on the comparison alone.

**Cost.** One more round of finality for such a file, at a member with several nodes. With `--no-wait`, a lagging node still reports a paid row as `pending` and unmarked.

**Tests.** `TestEntryIsARepeatOnlyIfItPrecedesTheRunAndIsAnotherAttempt`, `TestEachNodeOfAMemberHasAnotherDefaultExpiry` and `TestRerunWithTheSameExpiryAtALaggingNodeIsARepeat`. The reproducer marked 8 of 8 reruns in two runs.

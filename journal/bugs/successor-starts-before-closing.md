# A successor with the old start time pays a file again

**Found by** an independent tester (a model), testing the operator's tools. It came from reading the code; the second payment was not shown on real processes.

**Symptom.** `genesis --closing-dir` accepted the old ledger's `START_TIME`, which the manual's commands use for both ceremonies. The predecessor's payments count as made at the successor's start, so their 5 or 14 days had then passed, and a file with new IDs would pay again.

**Cause.** `closing.json` had no time.

**Fix.** It has the ledger time of the closing, and `genesis` refuses an earlier start time. One within the last hour passes, because a ledger whose time has jumped ahead also needs a successor.

**Not changed.** The manual asks for a further `max_lifetime_ms`, against old exchange offers. That is not enforced. A closing that release 0.4.0 wrote has no time, and is not checked.

**Tests.** `TestSuccessorKeepsFinalTransfersAndPaysNoOldID` fails without the fix. `TestSuccessorCannotStartBeforeItsPredecessorClosed` has the boundaries.

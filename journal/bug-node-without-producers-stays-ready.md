# Bug: node-without-producers-stays-ready

**Found by** an independent tester (a model), testing the core.

**Symptom.** A primary that reached only its secondary alternated between `stalled` and `ready`, and acknowledged transfers that it could not send.

**Cause.** Each checkpoint that it fetched from the secondary skipped the count of producers.

**Fix.** A node that hears no producer is cut off, whatever the age of its last commit, unless it is a producer that hears over a third of the signers.

**Cost.** None.

**Tests.** `TestNodeThatReachesOnlyItsSecondaryStaysUnready`, `TestCutOffFollowsFromWhatTheNodeHears`.

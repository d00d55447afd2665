# Bug: node-without-producers-stays-ready

**Found by** an independent tester (a model), testing the core.

**Symptom.** A primary that reached only its secondary alternated between `stalled` and `ready`, and acknowledged transfers that it could not send.

**Cause.** Each checkpoint that it fetched from the secondary skipped the count of producers.

**Fix.** A node that hears no producer is cut off, whatever the age of its last commit, unless it is a producer that hears over a third of the signers.

**Cost.** None.

**Tests.** `TestNodeThatReachesOnlyItsSecondaryStaysUnready`, `TestCutOffFollowsFromWhatTheNodeHears`.

**A later correction.** The first version refused at the instant at which the last producer's connection closed, where 0.2.0 waited for 2.2 s without a
checkpoint. Three other reproducers then failed in their set-up, and a reset of all connections would have ended every session at HAProxy. A node with a recent
checkpoint now gets 700 ms to redial (`TestNodeIsNotCutOffWhileItRedialsAfterAReset`). Those three pass unchanged, and so does this bug's.

# Bug: few-producers-look-like-cut-off

**Found by** an independent tester (a model), testing the core.

**Symptom.** With few producers running, connected nodes said that they were cut off whenever two checkpoints were 2.2 s apart.

**Cause.** The diagnosis counted only producers.

**Fix.** Few producers suffice if the node hears over a third of the signers, or if a checkpoint is later than its last loss of a producer. The status then warns of them. Counting only the signers to which the node keeps connections would not work: a plain member keeps them only to its region's, which are cut off with it.

**Cost.** A plain member that loses most producers is `stalled` until the next checkpoint.

**Tests.** `TestCutOffFollowsFromWhatTheNodeHears`.

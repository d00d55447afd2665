# On a full disk, a shorter retention period freed nothing

Found by an independent tester (a model), testing the operator's tools. The reproducer is `full-disk-prunes-nothing-before-savepoint`.

**Symptom.** A node whose disk filled before its first savepoint exited again after the documented step.

**Cause.** Pruning ends at the savepoint. It requested a later one, which only a commit starts, and none runs before the pruning at a start.

**Fix.** The start prunes what it can, writes the requested savepoint if space is still short, and prunes again.

**Cost.** That savepoint must fit in the reserve of 128 MiB and what the first pass has freed.

**Test.** `TestStartPrunesBeyondTheLastSavepoint`.

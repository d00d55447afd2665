# Deleting the snapshots ended snapshots and pruning

Found by an independent tester (a model), testing storage. The reproducer is `deleted-snapshots-stop-pruning`.

**Symptom.** After `snapshots/` was deleted under a running node, every snapshot failed and pruning stopped, without a warning.

**Cause.** Only the start created the directory.

**Fix.** The next snapshot creates it again, and forgets the deleted ones, whose ID chunks it would otherwise reuse. While a retention
period is set, the status reports a failed snapshot as a pruning failure.

**Cost.** None.

**Tests.** `TestSnapshotsAndPruningContinueAfterTheirDirectoryIsDeleted`, `TestFailedSnapshotIsAPruningError`.

# A failed start of 0.1.0 made the next start delete the history

Found by an independent tester (a model), testing earlier leads. The reproducer is `failed-rollback-deletes-history`.

**Symptom.** After 0.1.0 had failed on a converted directory, 0.2.0 deleted `state/history.v2`, the only copy on a pruned node.

**Cause.** 0.1.0 creates an empty `state/history`. The migration took any existing target for an interrupted attempt, and converted the
empty source.

**Fix.** The conversion writes a temporary directory and renames it. An existing target is kept if it reaches the savepoint or is at
least as long as the source. Otherwise it is renamed to `history.v2.before-SIZE`, because it may hold backfilled entries. Nothing
deletes it.

**Cost.** A history that 0.2.0 has already deleted must come from a backup or the backfill.

**Tests.** `TestMigrationKeepsAConvertedHistoryBesideAnEmptyOldOne`, `TestMigrationSetsAnOutdatedConvertedHistoryAside`.

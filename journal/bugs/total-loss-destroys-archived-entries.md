# After a loss of every disk, the pruned entries were lost although the manual asked for no backup of them

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** With a retention period at every node, the restored ledger resumed, but could never be exported or audited from position 0.

**Cause.** A backup omits `archive/`, and the manual said that the archive needs no backup. That holds for every loss except that of all disks.

**Fix.** The backup of a node that prunes, or that has started from a snapshot, has its archive. Those files never change and pruning writes them first, so they are listed after the backup's instant, 256 at a time, and do not prolong its pause. `restore` [verifies those of an unauthenticated backup](restore-drops-unauthenticated-archive.md).

One unreadable file at first failed the whole backup, as an independent tester (a model) found, testing these fixes. The backup now omits it with a warning in the log, and the node fetches it again.

**First attempt.** The manual told the operator to copy `archive/`, to keep backups small. But a backup with the default retention has every block anyway.

**Rejected.** Only the node's share. The keepers' backups can be older than the newest one, whose pruned entries would then be lost.

**Cost.** Such a backup grows by the archive. `history.archive = "share"` keeps that to the node's own segments.

**Left.** If every node is on `"share"`, an entry that the newest backup has deleted survives only in a keeper's backup, so those must be less than a retention period older.

**Tests.** `TestPrunedEntriesSurviveALossOfEveryDisk`, `TestUnreadableChunkFailsNoBackupAndIsFetchedAgain`, `TestUnreadableAddedFileIsOmittedUnlessItsHandlerFails`.

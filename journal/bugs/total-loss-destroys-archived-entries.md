# After a loss of every disk, the pruned entries were lost although the manual asked for no backup of them

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** With a retention period at every node, the restored ledger resumed, but could never be exported or audited from position 0.

**Cause.** A backup omits `archive/`, and the manual said that the archive needs no backup. That holds for every loss except that of all disks.

**Change.** Only the manual changed. It now tells a node with a retention period to copy `archive/`, whose files never change, and the runbook puts them back. With the default retention, a signer's or producer's backup has every entry.

**Rejected.** Adding the archive to each backup, which would copy terabytes daily.

**Tests.** `TestArchiveOfAnAbandonedLedgerIsReplaced` copies an archive back into a node.

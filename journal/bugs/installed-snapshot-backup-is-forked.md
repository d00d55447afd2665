# The signers resumed below a backup that was taken right after a snapshot's installation

Found by an independent tester (a model), testing the fixes of recovery. It is a remaining case of [newest-backup-of-subscriber-is-lost](newest-backup-of-subscriber-is-lost.md).

**Symptom.** A subscriber installed a snapshot, and was backed up before its next commit. After a loss of every disk, that was the newest backup. The signers resumed with 3 of its 6 entries and reused position 3, and the subscriber
exited with `safety check failed`. That happened in seven of seven runs. A backup 3 s after `ready` resumed with all six.

**Cause.** An installed head has no certificate, so the node's reply to a restart query showed nothing later. The node also stored the signers' offers only once its head was recent, so nothing proved the snapshot of a backup from later in the catch-up.

**Fix.** A backup's ledger is genesis or ends at a certificate. Between an installation and the next commit, the node refuses a backup with 503 `syncing`. A restore omits the file that names a downloaded snapshot, because the next start would install that.
A download stores the offers that attest its snapshot, so the first backup after the refusal is proven. No message or format changed.

**Rejected.** Making an overridden signer wait for a peer's snapshot. No producer [makes a block on a snapshot](snapshot-at-last-block-stops-producers.md) without a finalization of it or of a later block, and such a backup has neither. By the code, the fork would become a stall without an end.

**Cost.** The refusal lasted for one or two attempts in three runs. In a stall whose last block is the snapshot, it lasts until finality resumes. The node is `syncing` all that time, and accepts no new transfer.

**Left.** An earlier release's backup of that moment has no certificate, and nothing can add one. The manual says to take a new backup after the upgrade. A backup from a long catch-up [stalls the recovery](catch-up-backup-stalls-recovery.md).

**Reproducer.** The tester's script requires the backup that is now refused. The copy in `internal/lab/reproducers/testdata` repeats the request until it succeeds. It resumed with 3 of 6 entries before the fix, and with all 6 in three of three runs after it.

**Tests.** `TestBackupIsRefusedUntilACommitFollowsTheInstalledSnapshot`, `TestRestoredNodeInstallsNoSnapshotThatWasPendingInItsBackup`, `TestOffersOfTheDownloadProveABackupFromTheCatchUp`.

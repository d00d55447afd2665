# The ledger never resumed if the newest backup had pruned past the others

Found by an independent tester (a model), testing storage and the archive. The reproducer is `pruned-newest-backup-blocks-recovery`.

**Symptom.** After a loss of every disk, three signers stayed `syncing` without naming a cause.

**Cause.** No blocks led to the newest backup, and its snapshot had one attestation.

**Fix.** The status names the snapshot and its attesters. The members can agree to accept it with `history.accepted_snapshot`, which the runbook describes.

**Rejected.** Accepting the snapshot without that step, for example at every overridden signer. A checkpoint certifies only the balances that were written, and the backups omit the archive, so nothing verifies the others. One member could then set every balance after a disaster.

**Cost.** An operator's step. The reproducer has none, so it still shows the stall; its adapted copy takes the step.

**Tests.** `TestSnapshotOfOneSignerIsInstalledOnlyIfTheOperatorAcceptsIt`.

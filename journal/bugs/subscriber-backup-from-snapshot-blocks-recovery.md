# The ledger never resumed if the newest backup was of a subscriber that had started from a snapshot

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** After a loss of every disk, the signers stayed below the newest backup for good, even with `history.accepted_snapshot`.

**Cause.** [The fix for pruned backups](pruned-newest-backup-blocks-recovery.md) stored the signers' offers only at a subscriber with a retention period. One that has started from a snapshot lacks old blocks too.

**Fix.** Every node that prunes or lacks old blocks stores them. With it, the tester's script resumes without an operator's step.

**Left.** Such a subscriber's backup from release 0.4.0 has no offers, and `history.accepted_snapshot` considers only the snapshots of signers. Take a new backup after the upgrade.

**Cost.** That subscriber asks the signers for their offers after each snapshot.

**Test.** `TestSubscriberThatStartedFromASnapshotStoresOffersWithoutARetentionPeriod`.

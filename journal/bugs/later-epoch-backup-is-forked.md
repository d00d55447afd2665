# The signers finalized below the newest backup if a governance change preceded it

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** After a loss of every disk, a new transfer was final at position 20, beside a connected subscriber with 54 entries.

**Cause.** A node of a later epoch responded to a restart query with its latest certificate, which the signer could not verify. It knew the end of an earlier epoch only if it had seen that end in the same run.

**Fix.** It responds with the stored end of the signer's own epoch. An overridden signer [votes only once it has executed that](newest-backup-of-subscriber-is-lost.md), and then queries again in the next epoch. That needs no history and no state from before the override's restart.

The reproducer already passed with the fixes of the lost memos and of [pruned backups](pruned-newest-backup-blocks-recovery.md), because the signers caught up before their override. A faster override could still fork.

**Cost.** None. A node of release 0.4.0 still responds with its latest certificate.

**Tests.** `TestOverriddenSignersFinalizeNothingBelowABackupOfALaterEpoch`.

# The ledger never resumed if the newest backup had pruned past the others

Found by an independent tester (a model), testing storage and the archive. The reproducer is `pruned-newest-backup-blocks-recovery`.

**Symptom.** After a loss of every disk, three signers stayed `syncing` without naming a cause.

**Cause.** No blocks led to the newest backup, and its snapshot had one attestation.

**Fix.** A signer already stored the others' signed offers, so its backup has the attestations from before the loss. A node that is stuck below a pruned peer now fetches those, and installs the snapshot if more than a third of the signers are among them.
Every node that prunes stores them, and a stuck node also probes two nodes without a role, so the newest backup may be a subscriber's. The offer of a restored signer does not replace its stored one.

A relayed offer proves no snapshot that ends an epoch. The signers also attest the snapshot of a removal, which has no IDs, and a removed member could pass those offers on.

**First attempt.** The status named the snapshot, and the members could accept it with `history.accepted_snapshot`. That needed an operator, and rested on one member's word. It remains for a backup without the offers.

**Rejected.** Accepting the snapshot at every overridden signer. A checkpoint certifies only the balances that were written, so one member could set every balance after a disaster.

**Cost.** A subscriber with a retention period asks the signers for their offers after each snapshot. A stalled node sends two more probes per second. No message or format changed.

**Tests.** `TestStoredOffersProveTheSnapshotOfTheNewestBackup`, `TestStoredOffersProveNoOtherSnapshot`, `TestSnapshotOfOneSignerIsInstalledOnlyIfTheOperatorAcceptsIt`.

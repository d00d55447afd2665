# The signers resume below a backup that was taken right after a snapshot's installation (open)

Found by an independent tester (a model), testing the fixes of recovery. It is a remaining case of [newest-backup-of-subscriber-is-lost](newest-backup-of-subscriber-is-lost.md).

**Symptom.** A subscriber installed a snapshot, and was backed up before its next commit. After a loss of every disk, that was the newest backup. The signers resumed with 3 of its 6 entries and reused position 3, and the subscriber
exited with `safety check failed`. That happened in seven of seven runs. A backup 3 s after `ready` resumed with all six.

**Cause, from the code.** An installed head has no certificate, so the node's reply to a restart query shows nothing later. It stores the signers' offers only once its head is recent, so a backup from later in the catch-up probably stalls the recovery instead.

**Why it is open.** No fix was built. Refusing such a backup would keep the runbook's sentence true, but lose the same entries, and leave a node without any backup of its outbox in a stall.
A whole fix stores the offers that led to the installation, and makes an overridden signer wait for a peer's snapshot. That changes the recovery of every signer, and no time was left to test it.

**Test.** `TestInstalledSnapshotStillLacksAProofUntilTheNextCommit`, an expected failure. It shows the missing proof, not the fork.

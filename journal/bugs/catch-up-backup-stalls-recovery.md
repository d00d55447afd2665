# A subscriber's backup from a long catch-up stalls the recovery from a loss of every disk (open)

Found by a developer (a model), fixing [installed-snapshot-backup-is-forked](installed-snapshot-backup-is-forked.md). It has no reproducer.

**Cause.** A node collects the signers' offers only while its head is recent, and keeps two snapshots. Once a catch-up has passed two snapshot points, no stored offer attests a snapshot that the node holds.
If its backup is the newest and lacks old blocks, the signers cannot reach it. Its certificate keeps them from resuming below it, so this is a stall and no fork. `history.accepted_snapshot` considers only the snapshots of signers.

By the code, the offers of a download also prove nothing if its snapshot ends an epoch, or while the node has not reached the epoch in which they were signed.

**Why it is open.** No code was tried. The signers attest only their last two snapshots, so collecting during the catch-up does not suffice. Keeping the last attested snapshot, as a signer does, also keeps the blocks after it, which changes the disk use of every subscriber that prunes.
Refusing every backup without attestations would leave a node whose snapshots are lost without one.

**Test.** `TestBackupFromALongCatchUpStillLacksAttestations`, an expected failure. It shows that a restored signer installs no snapshot of that node.

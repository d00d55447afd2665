# A removed member's restored node waited for attestations forever

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** A member restored a pruned backup from before its key rotation, after its removal. The node reached the removal, and stayed `syncing` with all signers up.

**Cause.** The node compared its snapshot with the signers' only while its head was recent, which a removed member's never is. The signers also attest to it only the snapshot of its removal, which it did not write.

**Fix.** An unconfirmed node that has reached its removal writes that snapshot, unless it has installed it, and compares it at any age. It keeps its peers until then.

**Rejected.** Comparing at every old head, which would cover a stall too. Retired keys of a third of an earlier committee could then confirm a forged backup before the node has caught up.

**Cost.** One snapshot at that node.

**Left.** The node still waits if the signers [lack the snapshot of its removal](removed-member-cannot-read-archived-entries.md). Its operator can then vouch for the backup, as after a closing.

**Tests.** `TestSignersConfirmTheUnauthenticatedBackupOfARemovedMember`.

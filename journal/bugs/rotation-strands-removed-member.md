# After the signers had rotated their keys, a removed member never learned its last outcomes

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** Its node stayed `syncing`, although all four signers had the snapshot of its removal.

**Cause.** A signer signed that offer at each request, with the key of the removal's epoch, which it had destroyed. The removed node may read no later epoch.

**Fix.** A signer signs and stores the offer when it takes the snapshot, and sends the stored one once it lacks the key.

**Cost.** One more small file in `snapshots/removals/`.

**Left.** The removed node must still reach those signers under the identity keys and addresses that it knows, or through an `epochs_file`. It gets no other member's pruned entries for `/v1/ledger`.

**Tests.** `TestSnapshotOfARemovalStaysAttestedAfterItsKeyIsDestroyed`.

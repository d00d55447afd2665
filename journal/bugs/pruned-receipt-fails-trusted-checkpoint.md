# No step verified an old receipt after pruning and a key rotation

Found by an independent tester (a model), testing storage and the archive. The reproducer is `pruned-receipt-fails-trusted-checkpoint`.

**Symptom.** A new receipt again had the certificate of epoch 0, and every node gave 410 for the consistency proof.

**Cause.** A pruned entry was always proven in the checkpoint of its pruning step. Consistency proofs read only the unpruned state.

**Fix.** A receipt whose stored checkpoint is of an ended epoch is proven in the head. A consistency proof takes its pruned nodes from the proofs of the last entries of both sizes, from the node's archive or from the keepers.

**Cost.** A consistency proof can wait for up to two pages from peers.

**Tests.** `TestReceiptOfAPrunedEntryHasACheckpointOfTheCurrentEpoch`, `TestPrunedNodeProvesConsistencyFromTheArchive`.

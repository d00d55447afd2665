# A member that was removed while down never learned its last outcomes

Found by an independent tester (a model), testing the archive and recovery. The reproducer is `removed-member-cannot-read-archived-entries`.

**Symptom.** Its paid transfer stayed `pending`, a credit got 404, and the status blamed the producers.

**Cause.** A removed node could request only blocks, which the signers had pruned. Any later snapshot would disclose the ledger after its removal.

**Fix.** Each signer takes a snapshot at the checkpoint that removes a member, without the IDs, and keeps the last 8 in `snapshots/removals/`. A removed node is offered only that snapshot, [if it asks for it](removed-node-of-release-4-denies-payment.md), and the epochs up to it. It installs it, keeps its peers while it has a gap, and backfills its entries in the ledger size of the removal, beyond which the servers refuse. Pruning keeps the frontier of each epoch's end for those proofs. The node then serves its ledger as complete. Without such a snapshot it still learns of its removal, says so, and stays `syncing`.

**Rejected.** Serving only the entries leaves the head, and so the balances and the outbox, at the old checkpoint. Computing the state from archived entries would miss the keyed records, and download the whole ledger.

**Cost.** A signer stores the accounts once per removal, up to 8 times, also in its backups.

**Left.** There is no such snapshot for a removal under 0.4.0, for the ninth last, or at a signer that was writing another snapshot just then. More than a third of the removal's signers must still offer it.

**Tests.** `TestRemovedMemberRecoversItsEntriesAfterTheSignersHavePruned`, with the old disk and with an empty one.

# A valid return is refused beyond 8 million returned transfers

Found by an independent tester (a model), by reading the code. The limit takes hours of load to reach, so its reproducer runs `TestReturnIsAppliedBeyondTheLimitOfReturnedTotals` with a lower one. This bug is open.

**Symptom.** The member with the most returned totals loses its oldest, and gets `TM01` for every transfer up to that one.

**Cause.** Every node keeps the totals in memory, and without its total the ledger cannot show that the returns of a transfer stay within it.

**Considered, not built.**

- Let the return state the earlier total. The ledger could not check it, so returns could exceed their transfer, and clients that sign returns would have to compute it.
- Commit to the evicted totals in a sparse Merkle tree, and let the return carry a path. That is sound, but each return outdates the paths of those in transit, and the creditor's node must rebuild the tree from a history that may have gaps.
- Move the table to disk. It is then unbounded state in every snapshot, which one member can grow.

**No fix in the node is possible.** The refusal is an outcome of execution, and depends only on the original's position and on a minimum that only rises. Nothing that a node can put in a
return changes either. A build that kept more totals would compute another state hash and fork. So a fix needs a new protocol version, with the second of those designs.

**Until then.** The creditor pays the amount back as a transfer.

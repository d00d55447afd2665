# A valid return is refused beyond 8 million returned transfers

Found by an independent tester (a model), by reading the code. It has no reproducer, since the limit takes hours of load to reach. This bug is open.

**Symptom.** The member with the most returned totals loses its oldest, and gets `TM01` for every transfer up to that one.

**Cause.** Every node keeps the totals in memory, and without its total the ledger cannot show that the returns of a transfer stay within it.

**Considered, not built.**

- Let the return state the earlier total. The ledger could not check it, so returns could exceed their transfer, and clients that sign returns would have to compute it.
- Commit to the evicted totals in a sparse Merkle tree, and let the return carry a path. That is sound, but each return outdates the paths of those in transit, and the creditor's node must rebuild the tree from a history that may have gaps.
- Move the table to disk. It is then unbounded state in every snapshot, which one member can grow.

**Until then.** The creditor pays the amount back as a transfer.

## Transfers that release 0.1.0 pruned

An independent tester (a model), testing the operator's tools, showed this half as `transfer-pruned-by-0-1-0-cannot-be-returned`. The return gets 410. The inferred cause is that the archive of that release lacks the later hashes of the entry's path. No fix was tried: the node has no gap, so it would need a new request for those hashes from a peer that holds them.

# The restore of an unauthenticated backup dropped its archive

Found by an independent tester (a model), testing storage and recovery.

**Symptom.** `restore` deleted `archive/` of a backup that the node's keys did not sign, and did not say so. If no other node held those entries, as after a loss of every disk, the ledger's pruned history was lost although the file had it.

**Cause.** A running node checks only a chunk's checksums and its closing frontier, and trusts the children of a matching node in `archive/tree`. That does not detect a forgery, so the restore kept nothing.

**Fix.** `RemoveUnprovenFiles` rebuilds each chunk from its opening frontier and its entries, and requires the same bytes. It hashes each two nodes of the tree to their parent. The closing frontier then proves the whole chunk in the verified ledger.
Other chunks are deleted, and the command prints the number of their entries. `restore --fill-gaps`, which never read those files, no longer extracts them.

**Cost.** Such a restore hashes the whole archive, on up to 8 cores.

**Left.** No hash covers the times of protocol version 1, so chunks with such entries are still omitted. So is a chunk that a hole follows within its segment, since no frontier proves it. Both are counted.

**Tests.** `TestOnlyFilesThatTheLedgerProvesAreKept`. `TestPrunedEntriesSurviveALossOfEveryDisk` required that no chunk is restored; it now requires that a genuine one is, and that an altered one with valid checksums is not.

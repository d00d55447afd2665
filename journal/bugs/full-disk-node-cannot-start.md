# A keeper with a full disk could not start

Found by an independent tester (a model), testing the known issues. The reproducer is `full-disk-node-cannot-start`.

**Symptom.** Each start failed at restoring its reserve, with advice that the operator had already followed.

**Cause.** A keeper's entries only move from the blocks to the archive, so pruning frees nothing, and the node required its whole reserve back.

**Fix.** If pruning leaves too little space at a keeper of its oldest entry, the node takes back only 16 MiB and runs on the remainder, with the warning to enlarge the disk. Any other node that had the whole reserve still needs it back, since a later start can prune with it. It copies nothing into that space. The error says that only more space helps if the settings are in force.

**Rejected.** Copying one block segment at a time into the reserve: the copy is nearly as large as the segment. A first version also reduced the reserve of a node whose retention was too long to prune anything. That node then used up what it needed to follow the advice, which `TestShorterRetentionRecoversANodeWithAFullDisk` showed in 4 of 4 runs.

**Cost.** The node runs only until about 112 MiB are written.

**Tests.** `TestNearlyFullDiskHasTheMinimumReserve`.

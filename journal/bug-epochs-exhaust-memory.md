# Many epochs exhausted a node's memory

Found by an independent tester (a model), testing the operator's tools. The reproducer is `epochs-exhaust-memory`.

**Symptom.** About 1,500 updates of 400 members took an idle node past 2 GiB.

**Cause.** Each savepoint encoded every epoch's whole configuration in one buffer, and the snapshot service derived each epoch's tables a second time.

**Fix.** A savepoint and a pending installation hold only the members that each epoch changed. Whole configurations from earlier releases are read
as before. The snapshot service shares the node's epochs.

**Result.** All 1,584 updates took an idle node from 52 to 1,195 MiB resident, in one run. The live heap was 532 MB after 1,400.

**Second attempt.** An epoch shares the index of names and the committee with its predecessor if they are equal, and its list of members has no spare capacity.
With 400 signers, the epoch of an update retains 115 KB instead of 147 KB, of which the members take 106 KB.

**Open.** Each epoch still keeps its list of members, about 0.3 MiB at 1,200 nodes. Rebuilding old epochs on demand was not built. Each receipt walks every
epoch, and any peer can name an old one in a vote or header, so the cache would need its own defense, and the stored transitions another interface.

**Tests.** `TestStoredTransitionsGrowWithTheChangesAndNotWithTheMembers`, `TestEpochOfAnUpdateRetainsLittleMoreThanItsMembers`.

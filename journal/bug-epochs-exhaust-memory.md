# Many epochs exhausted a node's memory

Found by an independent tester (a model), testing the operator's tools. The reproducer is `epochs-exhaust-memory`.

**Symptom.** About 1,500 updates of 400 members took an idle node past 2 GiB.

**Cause.** Each savepoint encoded every epoch's whole configuration in one buffer, and the snapshot service derived each epoch's tables a second time.

**Fix.** A savepoint and a pending installation hold only the members that each epoch changed. Whole configurations from earlier releases are read
as before. The snapshot service shares the node's epochs.

**Result.** All 1,584 updates took an idle node from 52 to 1,195 MiB resident, in one run. The live heap was 532 MB after 1,400.

**Open.** Each epoch still keeps its list of members and their look-up tables, about 0.4 MiB at 1,200 nodes. Rebuilding old epochs on demand was not
built: receipts, the stored transitions and the join all hold or walk every configuration, and each would need another interface.

**Tests.** `TestStoredTransitionsGrowWithTheChangesAndNotWithTheMembers`.

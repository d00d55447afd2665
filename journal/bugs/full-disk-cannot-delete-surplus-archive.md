# A subscriber with a full disk could not start to delete its archive

Found by an independent tester (a model), testing storage and the archive. The reproducer is `full-disk-cannot-delete-surplus-archive`.

**Symptom.** Three starts failed for lack of space, although the node could delete its whole archive.

**Cause.** A reserve existed only beside a sealed block segment, and only if 1 GiB was free.

**Fix.** From 4,096 entries on, every node holds a reserve of 16 MiB, which opening the stores needs. A disk with less than 1 GiB free gets that much too.

**Rejected.** 128 MiB at every start would cost a devnet of 100 nodes 12 GiB. A reserve once the archive has files came too late: the reproducer filled the disk between the first file and the next check.

**Cost.** 16 MiB per node.

**Tests.** `TestNearlyFullDiskHasTheMinimumReserve`.

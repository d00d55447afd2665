# A removed node of release 0.4.0 reported a paid transfer as expired

Found by an independent tester (a model), testing the fixes of the archive in a network of two releases. The bug came with the [snapshot of a removal](removed-member-cannot-read-archived-entries.md), which no release has.

**Symptom.** A member was removed while its node was down, and the upgraded signers had pruned its last transfer. The node returned on release 0.4.0, and gave `expired` for that paid transfer until it was upgraded. That needs a dated ID, and a transfer within the duplicate window before the removal.

**Cause.** The signers offered the snapshot of the removal to every node of that member. It has no IDs. Release 0.4.0 installed it like any other, and took its empty index for the whole duplicate window. It then left its peers, so its gap stayed.

**Fix.** The signers offer that snapshot only to a node that asks for it, with a flag in its `OfferRequest`. A node sets the flag once a proven epoch has removed its member. A node of 0.4.0 gets an offer without a snapshot, and keeps its transfers `pending` until it is upgraded.

**Rejected.** A manifest that 0.4.0 cannot decode: each failed download suspends its replay, also where the blocks still exist. Keeping the IDs would store the duplicate window up to 8 more times.

**Cost.** A peer of 0.4.0 that has not seen the removal yet closes the connection at that flag.

**Test.** `TestSnapshotOfARemovalIsNotOfferedToRelease4`. The script `removed-node-of-release-4-denies-payment` shows it with the programs of that release.

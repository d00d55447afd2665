# Bug: promoted-node-takes-itself-for-removed

**Found by** an independent tester (a model), testing the core.

**Symptom.** After a failover and the removal of the former primary, the new primary stayed `syncing` without peers when it started with an empty disk.

**Cause.** It kept its old index while peers proved later epochs, in which that index is removed.

**Fix.** A node keeps its peers until it has executed its removal; see [the removed signer](removed-signer-keeps-last-certificate.md). It then takes its new index at the next epoch's end or snapshot. A periodic check of its role was tried too, and removed because no test needed it.

**Cost.** None.

**Tests.** `TestPromotedNodeRecoversFromAnEmptyDiskAfterTheFormerPrimaryIsRemoved`.

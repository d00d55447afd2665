# Bug: reregistered-secondary-misses-removal

**Found by** an independent tester (a model), testing the core.

**Symptom.** A secondary node whose number had once been removed could not read the ledger up to its member's removal, so its transfers stayed `pending`.

**Cause.** Peers limited it to the first removal of its index, which a later registration had reused.

**Fix.** The limit is the latest removal.

**Cost.** None.

**Tests.** `TestSecondaryWithAReusedIndexReadsTheLedgerUpToItsMembersRemoval`.

# The guard accepted parameters that starve merging

Found by an independent tester (a model), testing upgrades and governance. The reproducer is `accepted-parameters-starve-merging`.

**Symptom.** With the lowest accepted `k`, `max_parents` and `max_mergeset_blocks`, tips grew without bound and transfers took 15 to 25 s.

**Cause.** The minimums derive from the anticone of protocol version 1. In version 2, a whole round is parallel.

**Fix.** Nodes and `genesis` also require `k`, `max_parents` and `max_mergeset_blocks` to cover one, two and three rounds of 800 ms. Every set that is valid
with the default delay bound and slot passes. `genesis` refuses slots above 2 s.

**Open.** It is no rule of the ledger, so the deciding vote can still pass through an older node. A later protocol version should add `CheckMergeCapacity` to `CheckConfiguration`.
Offline signing lacks the slot duration, so the refusal comes at the submission.

**Tests.** `TestParametersMustLetTheChainMergeWholeRounds`, `TestGenesisWithSlotsTooLongForFinalityIsRefused`, `TestNodeGuardsEveryClientsGovernanceActions`.

# Bug: audit-fails-after-lower-block-limits

**Found by** an independent tester (a model), testing the operator's tools. **Promise:** I11.

**Symptom.** A vote lowered `max_block_operations` and `max_mergeset_operations` under load, with 150 ms between the nodes. Every audit of that honest ledger then failed:
"slot 42 exceeds the maximum of 8000 entries in one chain block".

**Cause.** The replay took the limit from the configuration that executes a chain block. The DAG takes it from the epoch of the block's anchor, which is the earlier one until the vote is final.

**Fix.** The log does not state anchors, so the replay applies the largest limit of the epochs so far. The limit bounds the audit's memory, and no outcome depends on it.

**Test.** `TestReplayAcceptsAChainBlockWithinTheLimitOfAnEarlierEpoch`. The tester's script passes.

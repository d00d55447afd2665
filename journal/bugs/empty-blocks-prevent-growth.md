# Producers with empty blocks held every block at the base limit

**Found by** an independent tester (a model), testing the latency fixes. No release has this bug.

**How it showed.** With 7 signers, 3 producers of which one censors, and 3,400 transfers/s of 2 KB, over 41,000 transfers were refused in both runs.

**Cause.** A cap against [lying majorities](lying-signers-hold-most-producers.md#what-failed) let the smallest third of the blocks set the growth of the limit.

**Fix.** The cap is removed, and the tester's script passes. Liars can again raise the limit.

**Test.** `TestEmptyBlocksOfOneProducerDoNotPreventGrowth` has 6,987 refusals if the smallest block sets the growth. It uses real memos, because the simulator cuts scaled transfers to the block limit.
For that reason `TestBlocksGrowToCarryALoadAboveTheBaseLimit` passes without any growth, which `TestBlocksGrowToCarryMemosAboveTheBaseLimit` catches.

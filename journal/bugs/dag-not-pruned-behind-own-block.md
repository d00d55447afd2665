# Bug: dag-not-pruned-behind-own-block

**Found by** an independent tester (a model), testing the core.

**Symptom.** A producer that signed a block ahead of its final chain, in a catch-up or under a wrong clock, kept every later block in memory.

**Cause.** Pruning goes by arrival order, and stopped at the first block at or above the retention slot.

**Fix.** The first block is also pruned if it is abandoned. Its past is pruned by then, so its chain forks below every merge root that validation can reach, and no other block needs it.

**Cost.** None.

**Tests.** `TestAbandonedBlockOfAFutureSlotDoesNotStopPruning`.

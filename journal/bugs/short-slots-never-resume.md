# Bug: short-slots-never-resume

**Found by** an independent tester (a model), testing the core.

**Symptom.** With 20 ms slots, a stall of 15 s saturated the consensus goroutine for good. With long slots, the simulated day without a quorum did not finish on version 2.

**Cause.** Every block and every round started a choice that compared each block of the last 8 s in each round of those 8 s, and visited every descendant of the anchor. A producer did the same before it checked whether it skips the slot.

**Fix.** A choice compares at most 40 rounds, which is the default's 8 s. Above 512 descendants, choices are spaced by 10 µs per block, and a signer's choice starts from the best chain's block of 16 s ago until another branch grows. A producer still compares all descendants.

Producing ever fewer blocks while no quorum is reachable was rejected: the status would then say that no producer runs, and a wrong view of the peers would delay the resumption.

**Cost.** With a backlog of 200,000 blocks, a producer makes at most one block in 2 s.

**Tests.** `TestShortSlotsAddNoComparisons`, `TestCostOfABlockDoesNotGrowWithTheLengthOfAStall`, `TestMessageRateStaysBoundedThroughDayWithoutQuorum` on version 2.

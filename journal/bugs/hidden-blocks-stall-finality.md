# Bug: hidden-blocks-stall-finality

**Found by** an independent tester (a model), testing faulty producers.

**Symptom.** One faulty member of ten sent 44 full blocks, each 9.85 s late, to six of the nine honest signers. It later merged all 60 MB in one empty block and withheld its votes. Payments took 17 to 19 s.

**Cause.** Such blocks are too old for a repair and for making finality overdue, so the other three signers never fetched them. The faulty inventory completed their acknowledgment. Honest producers took the fresh block with its whole mergeset,
and the three had to fetch that on the backfill budget of one producer.

**Fix.** Two rules, neither of which suffices alone.

1. A chain may merge at most 16 MiB above the anchor in blocks that are over 10 s older than the block that merges them. A block beyond that is no candidate for a parent, a preference, a vote or a nomination until the anchor has advanced.
   The signers that lack the blocks hold the anchor back, so the merge proceeds at their speed. It is no rule of validity: a notarized block is followed whatever it merges.
2. Once a producer's backfill budget is empty, the member whose block needs the download pays from its own. The sum of the budgets is unchanged, and now equals the rate at which honest producers merge slices.

**Rejected.** Exempting what over a third of the signers list: the liars and one honest signer suffice for that, and after a partition the whole other branch would be downloaded at once.
Limiting only the citations: the signers that hold the blocks would still prefer the heavy block, which then nobody extends.

**Cost.** An old branch is merged at no more than 16 MiB per notarization. During a stall it stops there.

**Tests.** `TestChainAboveTheAnchorMergesFewOldBlocks`, `TestCitingMemberPaysOnceTheProducersBackfillBudgetIsEmpty`, and `TestLateBlocksForSomeSignersKeepThePromisedLatency` with the new behavior `hidden-branch`.
With 7 of 11 producers on `harsh`, its worst p99 fell from 11.4 and 13.9 s to 3.7 and 3.2 s. In the reproducer, payments took up to 0.9 s after the merge.

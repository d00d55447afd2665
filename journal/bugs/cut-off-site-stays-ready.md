# A secondary node stayed ready behind its cut-off primary

Found by an independent tester (a model), testing a record of clients. The reproducer is `cut-off-site-stays-ready`.

**Symptom.** A primary and a secondary lost every other member, but fetched checkpoints from the member's third node. The secondary stayed ready, and its transfers stayed pending.

**Cause.** It counted its own producer as heard, although nobody merged that one's blocks.

**Fix.** The own producer does not count once the ledger has advanced 2.2 s past its first unmerged block. Ledger time stands still in a stall, so a stall does not trigger this.

Such a node only polls for checkpoints, so `/readyz` still alternated for 8 to 10 s: each poll ended the diagnosis, and the rule needed a second one. A node that has started or was
cut off, and hears neither another producer nor a third of the signers, now counts its own producer only once a new block of that one is final.

**Failed.** Measuring the 2.2 s by the node's clock left `/readyz` at 200 in 1 to 4 of 40 checks, in five of six runs, because the first poll can come while the block is younger.

**Cost.** A secondary that reaches only its own, healthy primary is unready until that one's next block is final. On an idle network with many producers, that can take minutes (`TestKnownIssueSecondaryWaitsForABlockOfItsIdlePrimary`).

**Tests.** `TestSecondaryBehindItsCutOffPrimaryStaysUnready`, `TestOwnProducerCountsAfterACutOffOnlyWithANewFinalBlock`, `TestOwnProducerIsExcludedWhileTheLedgerAdvancesWithoutItsBlocks`.
The first and the last each fail with their rule removed. The reproducer, narrowed to the promised 3 s, passed six of six runs.

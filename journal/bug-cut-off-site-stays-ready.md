# A secondary node stayed ready behind its cut-off primary

Found by an independent tester (a model), testing a record of clients. The reproducer is `cut-off-site-stays-ready`.

**Symptom.** A primary and a secondary lost every other member, but fetched checkpoints from the member's third node. The secondary stayed ready, and its transfers stayed pending.

**Cause.** It counted its own producer as heard, although nobody merged that one's blocks.

**Fix.** The own producer does not count once the ledger has advanced 2.2 s past its first unmerged block. Ledger time stands still in a stall, so a stall does not trigger this.

**Cost.** Such a node only polls for checkpoints. In two runs, `/readyz` alternated for 8 to 10 s before it failed for good.

**Test.** `TestOwnProducerIsExcludedWhileTheLedgerAdvancesWithoutItsBlocks` covers the rule; only the reproducer covers the whole node. Narrowed to the 3 s that are promised, it is the expected-failure script.

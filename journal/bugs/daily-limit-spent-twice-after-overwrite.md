# A token signed beyond its daily limit after a lost disk and an overwritten tokens directory

**Found by** an independent tester (a model), testing the known caveats.

**Symptom.** A token with a limit of 1,000 USD signed two counter legs of 900, around a lost data directory and `cp -a` over the tokens directory.

**Cause.** Only the directory's identity showed a copy. The ledger lacks an offer until it executes, and the outbox that had it was lost.

**Fix.** Each write of the usage file names that file's own ID, so copied content shows. If the outbox has also lost its offers that day, today's limits count as spent. That covers the charges of client-signed payments too.

**Rejected.** Refusing counter legs while offers are lost leaves a transfer free to spend the same amount, and stops a node whose tokens directory is intact. Treating every overwrite as a copy would give up the exact recount where the outbox survives.

**Cost.** One more `statx` for each write of the usage file.

**Left.** A block-level image of the tokens directory keeps its IDs, and a file that release 0.4.0 wrote has none.

**Test.** `TestOverwrittenUsageWithLostOffersLeavesNoLimit`.

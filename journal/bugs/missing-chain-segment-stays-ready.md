# A node without the start of its chain log was ready

Found by an independent tester (a model), testing earlier leads. The reproducer is `missing-chain-segment-stays-ready`.

**Symptom.** Ledger pages and receipts got 500, and a look-up ended the process without a recovery step.

**Cause.** Nothing compared the first segment of the chain log with the coverage.

**Fix.** `Open` reads the chain record and the blocks of the oldest height that the coverage states, also in a range from before a
snapshot. That covers a lost first segment of the block log too.

**Cost.** One chain block is read at each start.

**Tests.** `TestOpenReportsAMissingFirstSegment`, `TestOpenReportsMissingOldestBlocks`.

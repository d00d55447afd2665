# A large file on an idle ledger waits for blocks to grow

**Found by** a model, running the router's test of a large file with the default genesis again. That test had multiplied the block limits.

**How it shows.** In the router's harness, 20,000 transfers with memos of 2,000 bytes need 6 s to reach blocks, and a later transfer waits behind them for over 0.5 s. The test's limit is 3 s.
With 450 bytes they need 1.6 s, and the limit is 1.5 s. The harness has no growth, so the 6 s are an upper bound. The 12 s hold.

**Cause.** The base limit of protocol version 4 and later is a third of `max_block_bytes`. It grows only once the blocks of a majority of the producers are final, which takes over 3 s with 50 of them. No fix was tried.

**Test.** `TestLargeFileStillMissesItsLimitsAtTheBaseBlockLimit` is expected to fail.

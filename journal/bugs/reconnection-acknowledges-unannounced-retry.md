# Bug: reconnection-acknowledges-unannounced-retry

**Found by** an independent tester (a model), testing the core.

**Promise:** "Once a node has acknowledged a retry, no node of its member reports the earlier outcome" (docs/guarantees.md); D6, D11.

**Trigger:** in a stall, with the secondary down, the primary takes 20,000 retries with `wait=final&timeout=16s`. The secondary starts over 10 s later, while the request waits.
The primary acknowledges all as `pending` at the timeout, and is killed. On cacd7376, the secondary then reported 57, 42 and 10 of 1,000 sampled IDs as `rejected`, and those of two runs were paid later.

**Cause:** the send queue dropped the write's announcements after 10 s. Any confirmation cleared `silent`, and `needsDelay` tested only that, after the wait.

**Fix:** that of [delayed-node-reports-paid-id-rejected](delayed-node-reports-paid-id-rejected.md), which was written meanwhile. After the wait, a request announces each unconfirmed attempt again,
and acknowledges only those that every other node has confirmed. It has no further cost.

**Measured** with that fix, in five runs of the tester's script: three acknowledged 20,000, 20,000 and 8,192 retries, and the secondary reported 0 of 1,000 as `rejected` in each. Two got a 503 and acknowledged none.

**Test:** `TestRetryIsAnnouncedToANodeThatReconnectsWhileItsRequestWaits`, which fails on cacd7376.

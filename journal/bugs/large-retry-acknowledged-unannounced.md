# Bug: large-retry-acknowledged-unannounced

**Found by** an independent tester (a model), testing the core, on commit b4dc4b0.

**Promise.** "Once a node has acknowledged a retry, no node of its member reports the earlier outcome" (docs/guarantees.md); D6, D11.
It is not `restart-drops-file-retry-announcement`: these retries state their IDs and `retry_of`. The journal's limit of 1,024 names only a lost disk, and no disk is lost here.

**Trigger.** It takes several faults. In a short stall, with the secondary down, the primary stores a bulk request of 8,000 retries and acknowledges none. Both nodes restart.
The client repeats the request about 0.5 s after they connect, and gets 8,000 acknowledgments. The primary is then killed, and the stall ends.

**Measured** on b4dc4b0. The secondary reported 34 and 41 of 300 sampled IDs as `rejected` in two runs. All of those were paid when the primary returned.
Without the primary's first restart: 0 of 300, twice. `--control` (the secondary confirms, and is then killed and restarted): 0 of 300. Needs `proxied_cluster.py`.

**Cause** (in b4dc4b0). A repeat of a stored attempt makes no write, so `announceAttempts` does not run. `needsDelay` is false as soon as any message of the other node has arrived.
Restored attempts are announced only by `runAnnouncer`, as an arbitrary 1,024 every 200 ms. As in `delayed-node-reports-paid-id-rejected`, nothing records whether *this attempt* was confirmed.

**Fix.** Commit e25ed6bc announces a pending retry before it acknowledges a repeat. The script then showed 0 of 300 in three runs on cacd7376. That left out the repeat of a retry that is
already final, which the fix of [delayed-node-reports-paid-id-rejected](delayed-node-reports-paid-id-rejected.md) announces. It also requires a confirmation of each chunk of 1,024.

**Cost.** Such a repeat takes a round trip between the member's nodes.

**Tests.** `TestRepeatAnnouncesARetryToANodeThatHasJustReconnected`, `TestRepeatOfAFinalRetryIsAnnounced`.

# A stream with a tentative event stayed at a node that was not current

**Found by** an independent tester (a model), testing the known issues; it was the cost of [stall-repeats-reversals](stall-repeats-reversals.md).

**Symptom.** Behind a load balancer that keeps open connections, such a stream never moved to the member's working node.

**Cause.** The client could not tell a stall of the ledger, in which a reconnection only repeats reversals, from a fault of one node.

**Fix.** Every 2.5 s without progress, the stream asks its URL for `/readyz`. It reconnects if that passes and the next heartbeat is still stale.

**Cost.** One small request per stream and 2.5 s during a stall.

**Test.** `TestStreamWithATentativeEventLeavesAStaleNodeForAReadyOne`.

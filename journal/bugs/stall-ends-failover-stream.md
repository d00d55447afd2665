# Bug: stall-ends-failover-stream

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A stall ended a stream while the own node was down.

**Cause.** Only a failover node's event reset the count of failures.

**Fix.** A stale heartbeat, or a connection that lasts without a false event, resets it too.

**Cost.** None.

**Tests.** `TestStreamOutlastsAStall`.

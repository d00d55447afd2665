# A failover node held an event stream with heartbeats

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** With the own node down, the first of two failover nodes sent current heartbeats and no event. The stream yielded nothing for 45 s.

**Cause.** A heartbeat proves nothing, and the client left a failover node only after a failure.

**Fix.** Among several unverified nodes, each connection ends after 6 s of waiting, and the next node gets its turn. Counting only the time without an event was rejected: a node could then release a backlog at one event per 5 s.

**Cost.** One more connection every 6 s during a failover.

**Test.** `TestStreamLeavesAFailoverNodeThatSendsOnlyHeartbeats`. The reproducer passes.

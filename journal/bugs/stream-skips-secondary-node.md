# Bug: stream-skips-secondary-node

**Found by** an independent tester (a model), testing the clients.

**Symptom.** When the primary was killed, a stream read another member's node for 2 s, and its credits lacked memos.

**Cause.** Every end of a connection advanced the failover position that all calls shared.

**Fix.** A stream has its own position, and starts at the own nodes. It reconnects to them once after a broken connection. It also leaves a failover node that has no later checkpoint than the own one, so a stall costs no memos.

**Cost.** A new stream waits 4 s for a paused own node, even if other calls know of it.

**Tests.** `TestBrokenStreamReconnectsToTheOwnNodeFirst`, `TestStreamOutlastsAStall`.

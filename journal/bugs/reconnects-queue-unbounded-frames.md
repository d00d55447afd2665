# Bug: reconnects-queue-unbounded-frames

**Found by** an independent tester (a model), testing what a faulty member can send.

**Symptom.** A member without a role sent messages of 3.2 MB to a producer with two cores, each on a new connection. The producer's memory passed 4 GiB in 71 to 99 s.

**Cause.** The only limit on a peer's complete frames was that a connection's reader waits in the handler, for CPU time. A new connection closed the old one and started another reader, while the old reader kept waiting with its frame.
A closed datagram session likewise kept its backlog, and each handoff session its frame.

**Fix.** A frame needs a permit from a semaphore that outlives connections: two per peer and lane for TCP, two more for datagrams, and two for all handoff sessions. A reader takes it before it reads the payload.
A reader whose connection closes while it waits ends, and a closed session without a permit drops its backlog.

One permit would not do: a superseded connection that died within a frame would block its successor until its timeout.

**Cost.** Two channel operations per frame. A peer that reconnects three times while this node's handler is blocked loses the frames of the later connections, which every layer above resends or fetches.

**Tests.** `TestReconnectionsAddNoFramesToABlockedHandler`, `TestClosedDatagramSessionsAddNoFramesToABlockedHandler` and `TestHandoffSessionsAddNoFramesToABlockedHandler`.

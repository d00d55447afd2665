# One peer's requests fill the queue of all

**Found by** an independent tester (a model), testing faulty peers. It came from reading the code, and was not shown on real processes.

**Symptom.** While the catch-up server reads a block from disk, one peer can fill its queue. Honest peers' requests for blocks and history are then dropped.

**Cause.** All peers shared one channel of 512 requests, and the rate limit of each peer applied only after it.

**Fix.** The server uses the fair queue of the archive, the backfill and the snapshots: each peer has its own 256 entries, and the one that has lately used the least time is next.

**Rejected.** A rate limit before the channel: a hundred peers within their limits would still fill it. A first version had a round-robin queue of its own, which repeated that package.

**Cost.** A flooding peer can hold about 1 MiB of requests. The time per request is not measured.

**Test.** `TestFloodOfRequestsNeitherDisplacesNorDelaysThoseOfAnotherPeer`. It fails if all peers share one queue.

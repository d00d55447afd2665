# One peer's requests fill the queue of all

**Found by** an independent tester (a model), testing faulty peers. It came from reading the code, and was not shown on real processes.

**Symptom.** While the catch-up server reads a block from disk, one peer can fill its queue. Honest peers' requests for blocks and history are then dropped.

**Cause.** All peers shared one channel of 512 requests, and the rate limit of each peer applied only after it.

**Fix.** The queue serves its senders in turn. When it is full, a sender below an even share displaces a request of the sender with the most. One peer can still use all 512 entries while nobody else asks.

**Rejected.** A rate limit before the channel: a hundred peers within their limits would still fill it.

**Cost.** A mutex instead of a channel; not measured.

**Test.** `TestFloodOfRequestsNeitherDisplacesNorDelaysThoseOfAnotherPeer`. The old channel has no such interface, so the test was seen to fail with its rule planted: a full queue drops the newest request.

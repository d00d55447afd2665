# A transport test that failed once in CI

**Symptom.** `TestMessagesArriveInOrderOnEveryLane` received the seventh message of a lane where it expected the sixth, once, under the race detector beside all other packages.

**Cause.** The test cluster divided every interval and timeout by five, so the reply timeout was 900 ms. A peer that is not scheduled for that long counts as silent. Its connection is closed, and the frames in flight are lost, as the transport's best-effort delivery allows. The test was wrong: it required lossless delivery under a timeout that a loaded machine exceeds.

**How it was shown.** The test alone never failed, even with six copies on one core. Two copies of the whole package on each of three cores, with the race detector and `GOMAXPROCS=32`, failed it three times within 90 s, once with the very bytes of the CI failure. Each failure had a failed connection at the sender.

**Fix.** The tests shorten only intervals; the liveness, reply and connect timeouts keep their defaults. No assertion changed. The same load showed two more tests that depended on scheduling: heartbeats added writes in `TestQueuedMessagesShareOneWrite`, and an idle timeout of 500 ms closed a connection before its message was read.

**A wrong first attempt.** With the default reply timeout the backpressure test waited 9 s, and its queued messages reached their age limit of 10 s. It now has a timeout of a fifth of that limit.

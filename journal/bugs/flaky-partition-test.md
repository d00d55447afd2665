# A partition of the transport's tests let resets through

**Symptom.** `TestWarmLanesAreDialedTogetherAfterAReplyTimeout` failed in CI, after it had passed every earlier full run. Repeated alone, it failed 37 of 400 runs.

**Cause.** The test cluster's partition discarded data, but passed the end of a connection on. Both members reach their reply timeout within one tick. If the other member's came first, its RST closed the dialer's connection, which then had no reply timeout, and rightly dialed one lane only. All 37 failures had `connection reset by peer` as the peer's last error, and all 363 passes had the reply timeout. The test was wrong, and the product right: no RST crosses a failed path.

**Fix.** `partitionableConn` passes neither a FIN nor an RST once it is broken. No assertion, limit or timeout changed. The three tests that use it are stricter, because each member must now detect the partition by itself.

Hiding the end from the dialer alone would have caused another intermittent failure. In `TestSilentPeerIsDetectedAndReconnected` both members dial, so one could lose its control lane without a timeout, and keep its idle lane.

**Checks.** The three tests passed 1,000 runs each, and the package's full tier 300. Without the joint dial the first test fails, and without the closing of idle lanes `TestIdleLaneClosesIfThePeerIsStillLiveAtTheReplyTimeout` does.

With the race detector, `TestBackpressureBoundsTheQueueAndKeepsTheConnection` failed 1 of 60 runs, on three cores that several whole suites shared. Its set-up took 14 s, beyond the queue's age limit of 10 s. It is unchanged.

**Lesson.** A test that fails in 9% of its runs passes three runs of the CI three times in four. A new test of the full tier needs its own repetitions, which are cheap if it mostly waits.

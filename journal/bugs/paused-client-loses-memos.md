# After a pause of its own process, the Go client left its node and lost memos

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A client with failover nodes was paused for 6 s while credits arrived. In 8 of 12 pauses it left its ready node, and yielded up to all 500 credits without their memos.

**Cause.** The stream's two limits of 4 s, for silence and for a checkpoint that does not advance, counted the client's own pause against the node. Either one made it leave at once.

**Fix.** After a timeout, the stream probes its own node, and connects to it once more if that is current. One read counts at most 1.5 s toward the second limit.

**Cost.** A stream leaves a node that hangs after about 4.8 s instead of 4 s, and one that passes the probe but keeps its streams silent after about 8 s.
The probe first had 2 s, which broke the promised 5 s. It now has 750 ms, so a path that needs longer for a probe gains nothing from it.

**Left.** Another tester measured 8.2 s for those silent streams and 9.2 s for stale heartbeats every 3 s, against 4.1 and 6.2 s before. That is `silent-stream-delays-failover`, which
`TestReadyNodeWithSilentStreamsStillHoldsAStreamBeyond5Seconds` shows. The fix stays, because the lost memos were worse. By the code, a pause between a connection's request and its first heartbeat still moves the stream.

**Test.** `TestStreamLeavesItsOwnNodeAfterAPauseOnlyIfThatNodeHasFailed`.

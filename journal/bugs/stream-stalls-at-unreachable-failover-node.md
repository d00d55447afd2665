# A stream left a healthy failover node for a silent one

**Found by** an independent tester (a model), testing the fixes of the Go client.

**How it showed.** With the own node and the second failover node silent, the stream delivered for 6 s and then nothing for 8 s, in turn.

**Cause.** The fix of `failover-node-withholds-events` closed the working connection before it knew that the next node responded.

**Fix.** At the end of its turn a connection stays open until a probe of `/readyz` has found another failover node current.

**Test.** `TestStreamLeavesAFailoverNodeOnlyForOneThatResponds`. The reproducer passes.

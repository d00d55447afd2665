# Bug: haproxy-stream-stays-on-isolated-node

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A stream that had connected while no node was ready stayed at the cut-off primary.

**Cause.** HAProxy never closed it, and the client reconnected only if the connection had once been current.

**Fix.** The running nodes are backup servers of the ready ones, and their sessions are closed once a node is ready. The Go client also reconnects every 3 s while its node is not current, for other load balancers.

**Cost.** In a long stall, tentative events are reversed and announced again at each reconnection. [That was a regression](stall-repeats-reversals.md).

**Tests.** `TestStreamOfAnUnreadyNodeEndsOnceAnotherIsReady`, `TestStreamLetsALoadBalancerLeaveANodeThatWasNeverCurrent`.

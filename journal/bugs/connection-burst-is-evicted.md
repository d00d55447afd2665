# A burst of connections with a valid token was evicted

**Found by** an independent tester (a model), testing the fixes of the clients.

**Symptom.** Behind HAProxy, bursts of 800 new clients lost a sixth of their payments to 502. Release 0.2.0 lost none.

**Cause.** The limit of 128 HTTP/2 connections with open streams and no token closed the oldest at once. A connection counts from its first frame until its handler has read the token, so those that only waited for the scheduler were closed.

**Fix.** A connection beyond the limit waits in `ConnState`, which keeps net/http from opening its streams. It proceeds when another leaves, and closes the oldest only after the one that was oldest at its arrival has had 2 s. A mere minimum age without the wait would have lifted the bound on memory for that time.

**Cost.** A flood without a token can delay a new HTTP/2 connection by 2 s at each of two points, because net/http also reports it as active after its preface. A burst whose tokens the node cannot read within 2 s can still lose connections.

**Tests.** `TestBurstOfConnectionsWithATokenIsNotEvicted`, `TestActiveConnectionsWithoutATokenDelayANewOneByAtMostTheTimeout`. The reproducer loses none of 8 bursts of 800, or of 2,000.

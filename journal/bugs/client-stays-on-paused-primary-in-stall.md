# Bug: client-stays-on-paused-primary-in-stall

**Found by** an independent tester (a model), testing the clients.

**Symptom.** In a stall, the client never left a paused primary.

**Cause.** The monitor selected only ready nodes, and none was ready.

**Fix.** It prefers a node that responds to a silent one, and ends the requests to that.

**Cost.** None.

**Tests.** `TestLookupMovesFromASilentPrimaryInAStall`.

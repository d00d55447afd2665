# With two failover nodes, a quiet member's stream never reached its next event

**Found by** an independent tester (a model), testing the clients.

**How it showed.** With 4.4 million entries after the cursor, the stream moved to the other node every 6 s, and each scanned from the cursor again.

**Cause.** Heartbeats prove nothing, so they did not advance the only position that the stream kept.

**Fix.** The stream keeps one verifier for each failover node, with the position of that node's last heartbeat and the skipped entries that it has sent. The next connection to that node resumes there. A false position harms only that node's turns, because the skipped entries are verified from the proven cursor.

Doubling the turn after one without an event was rejected: a node that withholds events would get ever longer turns on a quiet stream.

**Cost.** None.

**Test.** `TestScanOfAFailoverNodeContinuesOverItsConnections`. The reproducer passes.

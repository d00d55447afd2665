# Datagram acknowledgments kept a dead TCP connection open

**Found by** an independent tester (a model), testing the product's surroundings.

**Symptom.** A firewall lost its table, and dropped the existing connections while it passed UDP. A subscriber's block lanes stayed open for over 12 minutes. Its subscriptions lapsed, it got no signer's report, and a governance proposal got a false 422.

**Cause.** A datagram acknowledgment counted as the connection's reply, but subscriptions, reports and notices use only TCP.

**Fix.** Only bytes from the connection end the wait for its reply. Acknowledgments still show that the peer is live, and extend the timeout from 4.5 to 9 s, in which TCP repairs several losses in a row.
`TCP_USER_TIMEOUT` was not used: it exists only on Linux, and misses a proxy that acknowledges and does not forward.

**Result.** In the reproducer, none of nine old connections remains after 25 s.

**A second cause.** In about a third of the runs, the subscriber's latency then stayed at 4 s for good, with new connections. The suspect was the exclusion of failed holders for 30 s, and that was wrong:
the counters showed one replaced holder, and no delivered block. The outage had put the node into pull mode, in which it subscribes to no blocks. It leaves that mode once at most two certified blocks are missing,
but the round trips of its requests alone kept more missing. Any outage of 5 s did that to a distant subscriber, also in the simulator.
A node without a queue in its link or CPU now leaves pull mode after 3 s, and stays with live blocks for 8 s. Its simulated p95 falls from 5 s to 1 s.
The first form of that rule passed in the simulator, and failed in four of four real runs: the queue delay that it read includes the lateness of blocks, which pull mode itself causes. With the CPU's delay alone, four of four recovered within 20 s.

**Cost.** A path on which TCP delivers nothing for 9 s loses its datagram session too, until the next handshake.

**Test.** `TestDeadConnectionIsReplacedWhileItsDatagramsWork` discards the segments with a socket filter. `TestDistantNodeReturnsToLiveBlocksAfterAShortOutage` and `TestOnlyAShortageOfCPUTimeKeepsANodeWithoutALinkQueueInPullMode` have the second cause.

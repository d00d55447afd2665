# Datagram acknowledgments kept a dead TCP connection open

**Found by** an independent tester (a model), testing the product's surroundings.

**Symptom.** A firewall lost its table, and dropped the existing connections while it passed UDP. A subscriber's block lanes stayed open for over 12 minutes. Its subscriptions lapsed, it got no signer's report, and a governance proposal got a false 422.

**Cause.** A datagram acknowledgment counted as the connection's reply, but subscriptions, reports and notices use only TCP.

**Fix.** Only bytes from the connection end the wait for its reply. Acknowledgments still show that the peer is live, and extend the timeout from 4.5 to 9 s, in which TCP repairs several losses in a row.
`TCP_USER_TIMEOUT` was not used: it exists only on Linux, and misses a proxy that acknowledges and does not forward.

**Result.** In the reproducer, none of nine old connections remains after 25 s.

**Cost.** A path on which TCP delivers nothing for 9 s loses its datagram session too, until the next handshake.

**Test.** `TestDeadConnectionIsReplacedWhileItsDatagramsWork` discards the segments with a socket filter.

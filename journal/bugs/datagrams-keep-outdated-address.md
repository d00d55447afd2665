# A datagram session kept the address of its first look-up

**Found by** an independent tester (a model), testing the product's surroundings.

**Symptom.** A node moved to another IP address, and started while its peers still resolved the old one. All of its paths stayed on TCP. After a failed look-up, a connection got no session at all.

**Cause.** The accepting side selected the address once per connection.

**Fix.** Unless the address is the connection's own, the node repeats the look-up every 4 s while the session is missing or blocked, and probes the name's addresses in turn.
It still never sends to the source of a packet, so a peer cannot aim it at an address that the ledger does not name.

**Cost.** One look-up per 4 s for each inbound peer that is behind NAT and has UDP blocked.

**Test.** `TestDatagramSessionFindsThePeerAfterAWrongLookup`, with an outdated address and with a failed nameserver. The turn through several addresses has no test. The reproducer passes.

# Below an MTU of 1,231 bytes, the kernel refused every segmented write

**Found by** an independent tester (a model), testing the product's surroundings.

**Symptom.** With an MTU of 1,200, the first bulk requests took 9 to 23 s instead of 1.2 s.

**Cause.** Linux fragments one datagram, but refuses a `UDP_SEGMENT` write whose segments exceed the MTU. Probes are single datagrams, so the path counted as working while each run of packets was dropped.

**Fix.** A refused segmented write is repeated as single packets, whatever the error. That needs no state per peer, and so also follows a path MTU that was learned from ICMP.

**Result.** The reproducer's requests take 1.1 to 1.2 s.

**Cost.** One failed system call per run of packets on such a path.

**Test.** `TestRefusedSegmentedWriteIsRepeatedAsSinglePackets`. A lower MTU needs root, so it gets the same refusal with `SO_NO_CHECK`.

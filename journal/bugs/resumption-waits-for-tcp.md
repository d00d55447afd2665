# After a split on long paths, all nodes refused payments for 19 s more

**Found by** an independent tester (a model), testing latency under stress.

**Symptom.** After a split of 45 s on `harsh` at 8,000/s, the nodes were ready 18 to 19 s after the heal.

**Cause.** The other side's blocks came over new TCP connections of the history lane, whose slow start takes many round trips of 600 ms.

**Fix and test.** [History travels as datagrams](catch-up-ignores-datagrams.md), which `TestHistoryOpensADatagramSessionWithoutAWarmLane` shows.

**Result.** The nodes were ready after 13.0 s with that change alone, while the machine's load average reached 100, and after 8.3 s once the signers also [agreed on the nominators' turns](signers-start-nominations-apart.md). Each is one run.

**Left.** Finality resumed after 7.1 s, where the benchmark requires 5 s, so [resumption-on-long-paths](resumption-on-long-paths.md) stays open.

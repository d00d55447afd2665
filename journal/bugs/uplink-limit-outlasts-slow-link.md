# A node kept the rate of a slow uplink for three minutes

**Found by** an independent tester (a model), testing the core on real packets.

**Symptom.** After 15 s on 10 Mbit/s, a bulk request on the recovered link took 64 s instead of 3 s, and another over 150 s.

**Cause.** Only a new packet train could raise a train's rate, and a train needs an idle pacer, which the outdated limit prevented.

**Fix.** After a second at that limit without a queue, the deliveries raise it, as they do on a node without trains. A queue near the train's rate returns the limit to it.
Pausing the queue for a train was not built: it would not correct [false trains](false-train-timings-throttle-uplinks.md).

**Result.** The reproducer's request takes 9 s.

**Cost.** A link that is really full for over a second is probed 8% above its rate, until a queue of 30 ms shows.

**Test.** `TestBusyNodeFindsTheRateOfARecoveredLink`.

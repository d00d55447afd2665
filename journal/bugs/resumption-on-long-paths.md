# Bug: resumption-on-long-paths (open)

**Symptom.** Finality should resume within 5 s once a quorum is connected again. With 300 ms between regions, it took 8 s [after a split](crashed-third-with-real-loss.md#what-is-left),
and 16 to 18 s after the restart of an exact quorum in which some signers had to catch up first.
Beside a lying third, nodes were ready only [18 to 21 s after a split](../reviews/promise-check-of-release-0-4-0.md).

**Test.** `TestKnownIssuesStillShow/resumption-on-long-paths` restarts seven of ten signers, of which three are 30 s behind. The first checkpoint followed after 10.5, 10.2 and 9.9 s in three seeds,
and within 5 s on `lan`. A split does not show the bug in the simulator, where nodes need no new connections: finality resumed after 0.9 s.

**Since then,** [history travels as datagrams](resumption-waits-for-tcp.md), and finality resumed 7.1 s after a split on real packets. The simulated restart still takes 10.5 s in its first seed. The case with a lying third was not run again.

With the [timeouts for slow blocks](blocked-udp-with-loss.md#timeouts-for-slow-blocks), that seed takes 8.9 s. In a trace, the three signers need 5.6 s to fetch the 30 s that they lack, and the quorum's first checkpoint follows 2.5 s later.
Reaching 5 s would need a catch-up with fewer round trips, which was not tried.

# Links that fail for 4 s in every 10 s delay transfers beyond 12 s (partly fixed)

**Found by** [a test of real TCP](crashed-third-with-real-loss.md). It does not show in the simulator, whose links need no new connection after such a failure.

**Symptom.** Seven nodes on real packets, with datagrams, in seven cycles each. The slowest transfer of a cycle took 6.6 to 7.4 s at a one-way delay of 75 ms, 8.0 to 11.6 s at 150 ms, and 13.0 to 21.9 s at 300 ms.
About a fifth of the transfers were refused at each delay. Without the failures, none was, and the slowest took 2.1 s at 300 ms.

**Cause.** A failure of 4 s and a round trip exceed the reply timeout of 4.5 s, which closed every connection and its datagram session. The control lane was then dialed, after it the block lane, and after that the session was probed: seven round trips of the 6 s that remain.

**Fix.**

1. All connections to a peer whose session was active in the last 9 s have the reply timeout of 9 s, which the block lane already had while its datagrams were acknowledged.
2. While such a peer is silent on TCP too, its session is probed at every tick, and its hold time does not double. The outage is not one of UDP.
3. After a reply timeout, the warm lanes are dialed together. That saves three round trips after any longer partition.

**Result.** In a trace, no connection closed, and all peers were live again about 1 s after each outage. The reproducer's four cycles, at load averages of 30 to 70 on 32 cores:

| Build | Slowest transfer of each run, in seconds | Refused, of 280 |
|---|---|---|
| Before | 21.4, 33.6, 33.8 | 86 to 92 |
| After | 11.2, 13.4, 17.6, 19.4, 21.2 | 56 to 66 |

56 transfers are submitted in the last second of an outage or just after it, when a refusal is right.

**What is left.** Consensus needs 2 to over 5 s at that delay to merge the nodes' branches and finalize them, so it sometimes misses a whole cycle. The script now runs 12 cycles, so that it meets one.

**Cost.** If a path to a far peer loses its TCP state, the control and history lanes are replaced after 9 s instead of 4.5 s. Liveness still ends after 3.5 s. An unreachable peer gets two dials at a time instead of one.

**Tests.** `TestDatagramSessionSurvivesAnOutageBeyondTheReplyTimeout`, `TestResetBackoffResumesARepeatedlyFailingPathAtOnce` and `TestWarmLanesAreDialedTogetherAfterAReplyTimeout`.
`TestKnownIssuesOfRealProcessesStillShow/flapping-links-exceed-limit` expects the rest, and `TestLinksThatFailForFourSecondsInTenKeepThePromisedLatency` runs the case in the simulator.

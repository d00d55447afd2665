# Links that fail for 4 s in every 10 s delay transfers beyond 12 s (open)

**Found by** [a test of real TCP](crashed-third-with-real-loss.md). It does not show in the simulator, whose links need no new connection after such a failure.

**Symptom.** Seven nodes on real packets, with datagrams, in seven cycles each. The slowest transfer of a cycle took:

| One-way delay | Seconds |
|---|---|
| 75 ms | 6.6 to 7.4 |
| 150 ms | 8.0 to 11.6 |
| 300 ms | 13.0 to 21.9 |

About a fifth of the transfers were refused at each delay. Without the failures, none was, and the slowest took 2.1 s at 300 ms.

**Likely cause,** not traced. A failure of 4 s and a round trip exceed the reply timeout of 4.5 s, which closes every connection and its datagram session. New ones take several round trips of the 6 s that remain.

**Why it is open.** A longer reply timeout would delay the recovery from every real partition. A fix needs datagram sessions that outlive their connection, which is a redesign of the transport. None was tried.

**Tests.** `TestKnownIssuesOfRealProcessesStillShow/flapping-links-exceed-limit`, and `TestLinksThatFailForFourSecondsInTenKeepThePromisedLatency` in the simulator.

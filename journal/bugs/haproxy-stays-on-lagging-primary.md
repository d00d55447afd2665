# Bug: haproxy-stays-on-lagging-primary

**Found by** an independent tester (a model), testing the clients.

**Promises:** M3, A6. Payments exceed 12 s while the member has a healthy node.

**Trigger:** the delay of the primary's inbound links grows gradually, and no connection breaks. `/readyz` stayed 200, so HAProxy kept every request there. Transfers took 15 s at a delay of 9 s,
and up to 44.6 s at 20 s. At the secondary they mostly took under 1 s.

**Cause:** a node measures its lag against the highest checkpoint that it knows, which is delayed equally, and late heartbeats count as heard. Only the Go client compares the nodes' slots.

**Fix, in part.** `/readyz` fails once the checkpoint is over 2.2 s old, while the last three round trips exceed 2 s to most live producers of other members and to another live node of the member.
Such round trips are outside the supported networks, and neither slow finality nor a lying third causes them. The state stays `ready`, so the node refuses nothing, and HAProxy keeps it as a backup.

**Measured,** one run each:

| Delay | `/readyz` | Slowest transfer through HAProxy |
|---|---|---|
| All inbound links of the primary, up to 20 s | 503 from the sample at 4.8 s on | 3.6 s |
| Every link of the network, 0.9 s each way | 200 at both nodes | 5.7 s |
| Every link of the network, 1.5 s each way | 503 at both nodes; 200 before the fix | Over 60 s, as before the fix: finality stops |
| Only the primary's inbound links from other members, 9 s | Mostly 200 | 15.1 s |

**Open:** the last row. With a short round trip between them, the member's nodes may share the delayed links, and no message tells one the other's checkpoint. That needs a change of the frozen wire format.
The expected-failure test is `haproxy-stays-on-lagging-primary.py`; `--all-links` runs the fixed case.

**Rejected, not built.** A rule on the checkpoint's age alone fails both nodes whenever finality is slow everywhere, and HAProxy closes the sessions at each change. One on the producers' round trips alone
can do the same when loss or a bulk load fills the connections of both nodes.

**Cost:** if nearly all links of both nodes exceed 2 s, both fail `/readyz`, and HAProxy closes the sessions as it moves to its backups.

**Tests:** `TestPrimaryBehindDelayedLinksFailsReadinessUntilTheyRecover`, which fails without the fix, `TestOnlyANodeWhoseOwnLinksAreDelayedLags` and `TestOnlyConsecutiveLongRoundTripsMarkAPathAsDelayed`.

**Superseded.** [One comparison of checkpoint ages](../decisions/submission/readiness.md) replaced the rules on round trips, and fixed what was open. That entry names the current tests.

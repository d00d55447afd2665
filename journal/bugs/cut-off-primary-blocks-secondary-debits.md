# Bug: cut-off-primary-blocks-secondary-debits

**Found by** an independent tester (a model), testing the core, on commit b4dc4b0.

**Promise.** A6, B3 ("no single node's failure stops payments"), M1, M3.

**Trigger.** The primary loses its links to the other members and keeps that to its secondary, as when one site's uplink fails. Before `/readyz` fails, it acknowledges a bulk request
of two rows that take over half of an account's balance. The client fails over as documented, and repeats the request at the ready secondary.

**Measured** on b4dc4b0. The rows were still `pending` there after 45 s in both runs, with `/readyz` 200 and no warning. In one of them an unrelated transfer of 1.00 from that account then stayed `pending` too.
With `TIMEOUT_S=330` (one run) the rows were never paid, and ended `expired` after 301 s.
With `--control` the primary also loses the link to its secondary, and the rows are final in 0.2 s. Needs `proxied_cluster.py`.

**Cause** (read in the code). The primary's rows are "covered rows in transit", so `runAnnouncer` sends `ListCoveredSurpluses` every 200 ms without a time limit, although that node is `stalled`
and can deliver nothing. The secondary's `exceedsSurplus` (`replica/outbox/surpluses.go`) counts the repeat of the same IDs against that surplus, and holds it. The held rows stay in `m.debits`, so each later debit of the account exceeds the surplus too.

**Suggested fix** (not built). Announce no surplus while the node is not ready or its deliveries fail (the conditions of `/readyz`), or hold a debit for another node's surplus for a few seconds at most.

**Failed attempt (15b19c3d).** A node repeated no surplus while it was not ready, its deliveries failed, or it lacked its history or payment key. With only that rule, a stall of the whole network
ended every surplus, so a node that was not ready also kept the surpluses that it knew. The script's rows were then final after 0.4 and 1.0 s.

An independent tester (a model), testing that fix, showed that it paid the wrong rows. The primary was cut off for 4 to 10 s, and acknowledged 4,000 covered rows. A later debit at the secondary took their funds,
and earlier rows were rejected while later ones paid, in 4 of 5 runs, against none of 3 before. A wrong payment is worse than an expiry, so the commit is reverted.

**Open.** The secondary must hold other debits and exempt only the repeat. That needs the rows' IDs in the announcement, which is a change of its encoding.
The expected-failure test is `TestKnownIssuesStillShow/cut-off-primary-blocks-secondary-debits`.

# Bug: cut-off-primary-blocks-secondary-debits

**Found by** an independent tester (a model), testing the core, on commit b4dc4b0.

**Promise.** A6, B3 ("no single node's failure stops payments"), M1, M3.

**Trigger.** The primary loses its links to the other members and keeps that to its secondary, as when one site's uplink fails. Before `/readyz` fails, it acknowledges a bulk request
of two rows that take over half of an account's balance. The client fails over as documented, and repeats the request at the ready secondary.

**Measured** on b4dc4b0. The rows were still `pending` there after 45 s in both runs, with `/readyz` 200 and no warning. In one of them an unrelated transfer of 1.00 from that account then stayed `pending` too.
With `TIMEOUT_S=330` (one run) the rows were never paid, and ended `expired` after 301 s.
With `--control` the primary also loses the link to its secondary, and the rows are final in 0.2 s. Needs `proxied_cluster.py`.

**Cause** (in b4dc4b0). The primary's rows are "covered rows in transit", so `runAnnouncer` sends `ListCoveredSurpluses` every 200 ms without a time limit, although that node is `stalled`
and can deliver nothing. The secondary's `exceedsSurplus` (`replica/outbox/surpluses.go`) counts the repeat of the same IDs against that surplus, and holds it. The held rows stay in `m.debits`, so each later debit of the account exceeds the surplus too.

**Fix.** A node repeats no surplus while it is not ready, its deliveries fail, or it lacks its history or its payment key. The other nodes release their debits a second later.
The script's rows were final after 0.4 and 1.0 s in two runs.

**Failed attempt.** With only that rule, a stall of the whole network ended every surplus, and the held debits left at the first commit after it. A node that is not ready now keeps the surpluses that it knows.

**Cost.** A debit through another node can take the funds of the rows of a node that cannot pay, as it can if that node is down. A debit that exceeds the surplus still waits until the cut-off node
is no longer ready, and a second more.

**Tests.** `TestNodeThatCannotPayHoldsNoDebitOfAnotherNode`, `TestDebitDoesNotOvertakeCoveredRowsAfterAStallOfBothNodes`.

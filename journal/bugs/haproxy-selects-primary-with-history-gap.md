# Bug: haproxy-selects-primary-with-history-gap

**Found by** an independent tester (a model), testing the clients.

**Symptom.** HAProxy moved all payments to a repaired primary that refused each of them during its backfill.

**Cause.** `/readyz` tested only the state of consensus.

**Fix.** `/readyz` now also asks whether the node can pay (`checkCanPay`). The state stays `ready`, since reads are current, and the 503 has a current `checkpoint`, by which the Go client still prefers the node to another member's. A gap fails it only if the member has another node: otherwise a load balancer would lose the reads too. The Go client also takes a read that gets 410 to the member's other nodes.

**Cost.** A first version made a cut-off primary precede a current secondary with a gap. HAProxy and the client now prefer a ready node, then a current one, then one that runs.

**Tests.** `TestHistoryGapFailsReadinessOnlyIfTheMemberHasAnotherNode`, `TestCurrentNodeThatCannotPayPrecedesOneThatOnlyRuns`, `TestLookupMovesFromACutOffPrimaryToASecondaryThatCannotPay`, `TestReadMovesToAnOwnNodeThatHasTheHistory`.

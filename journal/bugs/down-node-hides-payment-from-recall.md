# Bug: down-node-hides-payment-from-recall

**Found by** the developer (a model), as the remainder of [secondary-recalls-earlier-payment](secondary-recalls-earlier-payment.md).

**Promise:** G23. A recall moves no money.

**Trigger:** `RENT` of 100.00 is final. The primary acknowledges `RENT` of 300.00, and is killed before another node has it. A camt.056 with only that `OrgnlEndToEndId` goes to the secondary, and recalls the 100.00.
If the primary restarts first (`--control`), it gets 422. By the code, a cut-off or a backlog of over 4 s does the same (not run).

**Cause:** the payment is only on the primary's disk, and the wait for the ledger cannot reveal it.

**Open.** No message asks another node for its pending payments, and the wire format is frozen. A node that is down could not reply either. Refusing while another node is unreachable would stop
every such recall for the whole of a failover, and would miss a backlog; it was not built. The expected-failure test is `TestKnownIssuesStillShow/down-node-hides-payment-from-recall`.

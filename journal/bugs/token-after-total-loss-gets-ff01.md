# After a loss of every data disk, a newer token's payments were rejected with FF01

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** A token that was created after the newest backup stayed valid, but each of its payments and retries used up its ID with a rejection.

**Cause.** Its credential has the ledger size at its creation. Execution rejects one beyond the ledger, because no fence could end it. Admission did not compare the two.

**Fix.** A node whose checkpoint is later than the token's creation, and shorter than the ledger was then, refuses its payments before it stores anything. That is a 503 within 12 s of the creation, which covers the nodes' clocks, and otherwise a 401 that says to create the token again. The runbook has the step.

**Cost.** None.

**Tests.** `TestTokenFromALongerLedgerUsesUpNoID`.

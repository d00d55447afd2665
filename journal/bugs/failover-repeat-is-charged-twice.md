# A repeat at the member's other node is charged twice (open)

**Found by** an independent tester (a model), testing the clients and connectors.

**Symptom.** The primary acknowledged 400 and failed. The repeat at the secondary paid once, but both nodes refused 1 more when the token had paid 600 of its daily 1,000.
If the other node pays other content under the ID, the unpaid amount stays charged too. A token never exceeds its limit, and the charge ends at midnight.

**Cause.** Each node charges its own attempt. `describeEntryCharge` finds that charge by the ID, and counts any applied entry as its payment.

**Open.** No code was tried. A refund must tell the other node's entry from this node's own after restores, key changes and client-signed batches, and a wrong refund would let a token exceed its limit.

**Test.** `TestAttemptStaysChargedAfterAnotherNodeHasPaidItsID` expects the failure.

# An approval by a stolen token outlasted that token's revocation

**Found by** an independent tester (a model), testing access control.

**Symptom.** 13 s after the approver's revocation, the repeat of a payment of 90,000 USD was final.

**Cause.** An approval had only its approver's name, and nothing checked it.

**Fix.** It stores the approver's hash, and holds only while that token is not revoked. The paying node checks the approver against the ledger. An unused approval is shown as waiting, and a new approval replaces it in the merge.
An approval of 0.4.0 is attributed to the token that had the name at its request.

The revocation cancels the ID of a pending payment that the token approved. It gets 503 and names a counter leg or a reserved transfer that can still pay, and an unused approval while another node is silent.

**Rejected.** Cancelling the IDs of unused approvals, which would end the member's genuine payments.

**Open.** If a node accepts an approval and its payment, and fails before it sends either to the revoking node, that pending payment can pay when the node returns. A node of 0.4.0 honors the approval until it is upgraded.
The root token's approvals outlast its replacement, but the runbook then revokes every requester.

**Rule for version 5.** An operation or counter leg may state a second credential, that of its approver. Execution rejects it with `DS02` if a fence has ended either.

**Tests.** `TestApprovalOfARevokedTokenWaitsAgain`, `TestApprovalEndsAtANodeThatLearnsOfTheRevocationFromTheLedger`, `TestRevocationOfAnApproverCancelsThePendingPayment`, `TestRevocationOfAnApproverNamesTheSignedCounterLeg`, `TestApprovalOfRelease4EndsWithItsApprover`.

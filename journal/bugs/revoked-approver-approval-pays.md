# An approval by a stolen token outlasted that token's revocation

**Found by** an independent tester (a model), testing access control.

**Symptom.** 13 s after the approver's revocation, the repeat of a payment of 90,000 USD was final.

**Cause.** An approval had only its approver's name, and nothing checked it.

**Fix.** It stores the approver's hash, and holds only while that token is not revoked. The paying node checks the approver against the ledger. An unused approval is shown as waiting, and a new approval replaces it in the merge.
An approval of 0.4.0 is attributed to the token that had the name at its request.

The revocation cancels the ID of a pending payment that the token approved. It gets 503 and names a counter leg or a reserved transfer that can still pay, and an unused approval while another node is silent.

**Rejected.** Cancelling the IDs of unused approvals, which would end the member's genuine payments.

**Later.** On version 4, the revocation [also fails while another node is silent](returning-secondary-hides-forgotten-approval.md), since that node may have accepted an approval and its payment. A node of 0.4.0 honors the approval until it is upgraded.
The root token's approvals outlast its replacement, but the runbook then revokes every requester.

**Protocol version 5.** An operation or counter leg [states its approver](../decisions/security/fences.md#protocol-version-5-every-token-that-an-operation-depends-on), whose fence ends it (`TestFenceEndsWhatALostTokensDirectoryRecorded`).

**Tests.** `TestApprovalOfARevokedTokenWaitsAgain`, `TestApprovalEndsAtANodeThatLearnsOfTheRevocationFromTheLedger`, `TestRevocationOfAnApproverCancelsThePendingPayment`, `TestRevocationOfAnApproverNamesTheSignedCounterLeg`, `TestApprovalOfRelease4EndsWithItsApprover`.

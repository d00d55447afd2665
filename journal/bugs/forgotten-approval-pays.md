# A restored tokens directory hides an approval from its approver's revocation

**Found by** an independent tester (a model), testing the fixes of revocations.

**Symptom.** A member's only node got back a copy of its tokens directory from before an approval. The approver's revocation succeeded, and the counter leg that it had approved then paid (H24).

**Cause.** `MayLackDescendants` selected only tokens with the scope `operate`. The copy has no record of the approval, so `ListApprovalsBy` is empty.

**Fix.** It also selects every token with the scope `approve` that predates the restore. The revocation then gets 503 and names the remainder, as for [a forgotten descendant](forgotten-descendant-pays.md).

**Cost.** After a restored or moved directory, that 503 lasts for `max_lifetime_ms`, until another node of the member sends its tokens, or until the payment key is revoked. The approver itself is revoked at once.
Revoking the requesting token ends the leg but not the 503, because the node cannot know which tokens requested approvals.

**Open.** A reserved transfer under a forgotten approval can outlast that time.

**Test.** `TestRevocationFailsWhileAForgottenApprovalCanPay`. `TestRevocationOfAnApproverNamesTheCounterLegOfAChangedApproval` had expected a success after a restore, and now expects this remainder.

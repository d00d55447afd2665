# A limited token needed the power to approve in order to recall its own old payment

**Found by** an independent tester (a model), testing the limits on tokens.

**How it showed.** The recall of a payment that release 0.3.0 had sent got 403 unless the token had the scope `approve`.

**Cause.** Such a payment names no token, so the node cannot tell it from another token's.

**Fix.** The scope [`decide`](approve-scope-grants-approvals.md) allows the recall, and no approval. A token with limits and neither scope is still refused, since the owner is unknown.

**Test.** `TestScopeDecideAffectsOtherPaymentsAndApprovesNone` recalls a payment without a credential.

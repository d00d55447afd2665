# The scope that a limited token needed for decisions also approved payments

**Found by** an independent tester (a model), testing the limits on tokens. It followed from the fix of [submit-token-cancels-any-payment](submit-token-cancels-any-payment.md).

**How it showed.** A screening token with the scope `approve` and a limit of 0.01 approved a payment of 500,000 USD.

**Cause.** One scope stood for two powers, and a token with limits could accept a transfer only with both.

**Fix.** The scope `decide` gives such a token the power that `submit` gave it in release 0.4.0, and no approvals. `approve` still includes it, so tokens that have both keep working.
A token with `operate` and `submit` may grant it, because it has no limits. A node of 0.4.0 stores and replicates the unknown scope, and needs none for a decision; it only cannot create such a token.

**Cost.** None beyond that of the earlier fix.

**Test.** `TestScopeDecideAffectsOtherPaymentsAndApprovesNone`.

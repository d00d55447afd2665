# Bug: primary-without-key-blocks-failover

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A primary without the registered payment key stayed ready and gave a permanent 403, although the secondary could pay.

**Cause.** The fault of one node had the error of a revocation, which all nodes share.

**Fix.** If the member has another node, the refusal is a 503, and a missing payment or memo key fails `/readyz`. A suspension, a revocation and a member's only node keep the 403.

**Cost.** If every node lacks the key, clients retry a 503 that names it.

**Tests.** `TestMissingPaymentKeyIsRetryableOnlyIfAnotherNodeCanPay`, `TestPrimaryWithoutARegisteredKeyLeavesPaymentsToItsSecondary`.

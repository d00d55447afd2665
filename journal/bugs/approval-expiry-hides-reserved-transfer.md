# An approver's revocation missed a payment whose approval had expired

**Found by** an independent tester (a model), testing a record of clients.

**How it showed.** A transfer was approved and reserved 23 hours after its first request. Two hours later the approver's revocation succeeded, and the creditor accepted 90,000 USD.

**Cause.** The store deleted an approval 24 hours after the first request, even if it was used, and a revocation found approved payments only there. The same held for a pending transfer and a counter leg.

**Fix.** In protocol version 5 the payment [states its approver](../decisions/security/fences.md#protocol-version-5-every-token-that-an-operation-depends-on).
For version 4, the store keeps a used approval for a further `max_lifetime_ms`, only for revocations. A reservation can last longer, so an approver's revocation also names each reserved transfer above its token's threshold whose approval the node no longer has.

**Cost.** On version 4, such a transfer also fails the revocation of another approver, until it is decided.

**Test.** `TestVersion4RevocationNamesWhatAnExpiredApprovalHasAuthorized`.

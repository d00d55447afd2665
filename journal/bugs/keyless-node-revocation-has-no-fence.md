# A revocation at a node without a payment key succeeded without a fence

**Found by** an independent tester (a model), testing access control.

**Symptom.** The revocation exited with 0 while the primary was down. The token's counter leg paid 900,000 EUR 20 s later.

**Cause.** The missing key was treated like a ledger without fences.

**Fix.** Such a node revokes the name on the ledger with its identity key, and waits for a fence up to that entry's position. A node with the key writes one for each such entry within 5 s, which ends the same tokens.
The request also succeeds if the node knows all tokens of the member and nothing can have been signed: the token lacks `submit`, this process is the only node and created it, or its first revocation is older than `max_lifetime_ms`.

**Cost.** Up to 10 s per request. A member with no payment key at any node gets 503 for an hour for a token with `submit`, which is refused at once nevertheless. A node of 0.4.0 writes only the token's own fence, so repeat the request at that node.

**Not built.** Version 5 could have let an identity key sign a fence. That would only shorten the wait, since no revocation succeeds falsely without it.

**Tests.** `TestNodeWithoutAPaymentKeyWaitsForTheFenceOfAnother`, `TestOnlyNodeWithoutAPaymentKeyRevokesOnceNothingCanPay`.

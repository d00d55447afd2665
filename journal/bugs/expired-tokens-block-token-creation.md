# After 10,000 tokens, a member could never create another

**Found by** an independent tester (a model), testing access control.

**Symptom.** A token with `operate` created 10,000 short-lived ones, and the root token then got 403 forever.

**Cause.** The limit counted every token, and nothing deleted one.

**Fix.** A store deletes a token 7 days after its expiry, and ignores such a record from another node. The last 1,000 of the count are for the root token.

**Rejected.** Deleting a revoked token without an expiry is unsafe: a node that was away would send it again as valid, and the ledger evicts old fences.

**Left.** Revoked tokens without an expiry still count, so a stolen root token can use up the count.

**Tests.** `TestTokensPastTheirRetentionAreDeleted`, `TestNamedTokenCannotCreateTheLastTokens`.

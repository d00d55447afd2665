# After 10,000 tokens, a member could never create another

**Found by** an independent tester (a model), testing access control.

**Symptom.** A token with `operate` created 10,000 short-lived ones, and the root token then got 403 forever.

**Cause.** The limit counted every token, and nothing deleted one.

**Fix.** A store deletes a token 7 days after its expiry, and ignores such a record from another node. The last 1,000 of the count are for the root token.

**Revoked tokens without an expiry** still counted forever. Deleting them was first rejected, because a node that was away would send one again as valid, and the ledger evicts old fences.
But each also has an entry of its own, which every request of the token looks up. Beyond 5,000 tokens, a store now deletes those whose entry is 7 days old. Records state that time, so that a peer does not send them back.

**Cost.** A node with a gap in its history cannot look the entry up. If the fence is evicted too, a revived copy can read there without memos, and cannot pay. A node of release 0.4.0 sends the records back until it is upgraded.
A stolen root token can still use up the count for 7 days.

**Tests.** `TestTokensPastTheirRetentionAreDeleted`, `TestNamedTokenCannotCreateTheLastTokens`, `TestFullStoreDeletesTokensThatTheLedgerRevokedLongAgo`.

# After an older tokens directory was put back, a revocation missed the newer token of that name

**Found by** an independent tester (a model), testing access control.

**Symptom.** The revocation exited with 0, and the forgotten token's counter leg paid 900,000 EUR.

**Cause.** A member's only node took its store for complete. The fence's bound was that of the tokens that it knew, and it sent none for a name that it lacked or knew without `submit`.

**Fix.** The bound is the ledger's size at the request, whatever the scopes. The root token also fences a name that the node does not know, and the 404 says so. A named token cannot, because 10,001 names evict a fence.
A new token does not get the name until the ledger has grown beyond that bound, so a pending fence cannot end it.

**Rejected.** Doing that only in a directory that is recognized as a copy. A copy that overwrites the files is not recognized.

**Cost.** In a stall, an only node's revocation of a token without `submit` gets 503, although it takes effect. A mistyped name writes a fence.

**Test.** `TestRevocationAfterARestoredTokensDirectoryEndsTheForgottenToken`.

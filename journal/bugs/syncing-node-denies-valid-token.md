# Bug: syncing-node-denies-valid-token

**Found by** an independent tester (a model), testing the fix of [catch-up-trusts-removed-secondary](catch-up-trusts-removed-secondary.md), which caused it.

**Symptom.** A node that returned during a stall gave 401 to a token that was created while it was down, and 404 to its revocation. The token paid after the stall.

**Cause.** The node kept the other node's messages undecoded, so every request took the token for one that does not exist.

**Fix.** The token store holds the deferred tokens. A request with one gets a retryable 503, and a revocation of its name takes it as revoked at once.
A decision on an unknown approval gets 503 while the node is behind and has another node. The token cannot read meanwhile, since a removed machine may have made it.
`GET /v1/tokens` lists it only once the node is current.

**Tests.** `TestTokenThatANodeHasDeferredGetsARetryableError` failed without the fix. `TestNodeThatIsBehindTakesTokensOnlyFromANodeThatTheCurrentEpochTrusts` covers the
revocation. Both bugs' reproducers print OK.

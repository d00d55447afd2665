# Bug: restart-forgets-deferred-token

**Found by** an independent tester (a model), testing tokens on secondary nodes.

**Symptom.** A secondary that started in a stall while its primary was down gave 401 instead of 503 to a token that was created while it was down. The token worked once both had recovered.

**Cause.** The 503 of [syncing-node-denies-valid-token](syncing-node-denies-valid-token.md) depended on the deferred tokens, which are only in memory and need a running peer.

**Fix.** A node that is behind and is not its member's only one gives a retryable 503 for every unknown token, as it does for an unknown approval (`MayLackPeerState`). It logs the denial.
A revoked token and a missing header still get 401. So does an unknown token at a current node, even if the node that created it has been down since: otherwise one
stopped secondary would turn every wrong token into a retryable error, for as long as it is registered.

**Cost.** A client with a wrong token retries while that node is behind.

**Tests.** `TestUnknownTokenGetsARetryableErrorOnlyAtOneOfSeveralNodesThatIsBehind` failed without the fix. On real nodes the request got 401 before and 503 after; after the recovery
it succeeded, and a wrong token got 401.

# A removed member's node could not revoke tokens after a restart

**Found by** an independent tester (a model), testing the fixes of revocations. No release has this bug.

**Symptom.** The only node of a removed member still serves its history. After a restart, a named token's revocations were refused forever, and those of the root token took effect but always got 503.

**Cause.** [An earlier fix](revoked-token-creates-token-at-empty-node.md) lets a node count as the only one once it has caught up. The peers refuse a removed member's node, so it never does.

**Fix.** A ledger that ends with the member's removal is complete, and counts as caught up.

**Cost.** None.

**Open.** The same holds for a node that restarts after the ledger's end, which it cannot tell from a stall.

**Test.** `TestRestartedNodeOfARemovedMemberRevokes`.

# A revoked token revoked the member's tokens through a node that was behind

**Found by** an independent tester (a model), testing access control.

**Symptom.** 40 s after its revocation, a token's `DELETE` got 503 at a cut-off secondary, and took effect at all nodes.

**Cause.** `revokeToken` was the one change that did not call `confirmToken`.

**Fix.** [One decision](known-ids-memos-skip-log-and-lease.md) now makes that check for every route that is not listed as a read. A backup needs the lease of a read.

**Cost.** At a node without a current checkpoint, only the root token can revoke, unless that is the member's only node and has caught up since its start.

**Test.** `TestNoRouteLetsAnUnconfirmedTokenChangeAnything`.

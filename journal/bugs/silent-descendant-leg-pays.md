# A counter leg of an unknown descendant paid after a revocation had succeeded

**Found by** an independent tester (a model), testing the fixes of tokens and revocations.

**Symptom.** On protocol version 4, a stolen token created another at a secondary of release 0.4.0 while the primary was down, and that one obtained a counter leg. The secondary stopped, the revocation succeeded at the primary, and the leg paid 900,000 EUR.

**Cause.** The revocation assumed that every node has every descendant, because a creation waits for all nodes. One of release 0.4.0 does not wait, and a leg of version 4 does not state its token's ancestors.

**Fix.** The revocation of a token that can create a paying one needs each other node's tokens, unless that node has shown this release since the revoking one started. It otherwise gets 503, as it does for `max_lifetime_ms` after the removal of a node.
If a descendant arrives during the request, the repeat fences it.

**A lost tokens directory.** The same tester then let that secondary return upgraded, with an empty directory (`lost-descendant-leg-pays`). The gap ended at the earliest of the stores' restore times. It now ends at the latest, as for approvals.

**Cost.** On version 4, and for `max_lifetime_ms` after it, such a revocation takes effect but gets 503 at a node that has restarted while another is down, and for `max_lifetime_ms` after any node's tokens directory is new or restored. Beside a node of release 0.4.0 it takes up to 2 s longer.

**Later.** The tokens of a node of release 0.4.0 [no longer suffice](replaced-secondary-leg-pays.md).

**Left.** A node that goes back to release 0.4.0 still counts as upgraded until the revoking node restarts. A token that this process has created is exempt from the rule on [nodes that it has never heard](unheard-secondary-leg-pays.md), and no longer from that on [removed ones](new-token-descendant-leg-pays.md).

**Tests.** `TestVersion4RevocationFailsWhileANodeOfRelease4MayHaveAnUnknownDescendant`, `TestVersion4RevocationFailsWhileADescendantAtARemovedNodeCanPay`, `TestVersion4RevocationFailsAfterAnotherNodeHasLostItsTokens`.

# A revocation succeeded while a token with that name kept paying

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** A token was replaced under its name at the secondary while the primary was down. With the secondary down, the primary reported the name as revoked. The new token paid at both nodes.

**Cause.** A ledger entry named one token's hash, so it could end only tokens that the revoking node knew.

**Fix.** With several nodes, each revocation also writes an entry for the name. Its ID derives from the name and the lowest index without an entry, and it ends every token with that name from an earlier ledger size. A token of 0.2.0 has no size, so its time of creation decides. The entry for the hash stays, because nodes of 0.2.0 read only that.

| Option | Why not |
|---|---|
| Replicate a tombstone for the name | It holds only once the nodes meet. |
| Never reuse a name | It breaks the documented rotation, and two nodes can still create one name while apart. |
| Put creations on the ledger | The revoking node can be 12 s behind, and no token could be created in a stall. |
| Key the ID with the memo key | Nodes can hold different keys, and the revocation would then succeed without effect. |

Three details came from trying to break it. Anyone can compute the ID, so an entry of another kind only uses up its index. A node that is behind can find an older entry under its index, so it succeeds only if the final entry has its own random expiry. A pending entry would end a token that is created meanwhile, so the name cannot be reused until it is final. A review found a fourth: a later marker under that ID hid the entry (`TestMarkerUnderTheIDOfARevocationDoesNotHideIt`).

**Cost.** One more entry per request, and one more ID look-up per commit in which a token is used. Other members can confirm a guess of a revoked name. The promise check counts the entries for hashes as before, and permits one entry for the name per request.

**Tests.** `TestRevocationEndsATokenThatOnlyAnotherNodeKnows`, `TestTransferWithTheIDOfARevocationNeitherRevokesNorPreventsIt`, `TestNameIsNotReusedWhileItsRevocationIsInTransit` and `TestRevocationOfANameEndsOnlyEarlierTokensOfTheLastRelease`. The reproducer gets 401 at both nodes.

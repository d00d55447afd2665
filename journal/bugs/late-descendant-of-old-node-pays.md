# A token from a node of release 0.4.0 outlived the revocation of its creator

**Found by** an independent tester (a model), testing the fixes of tokens and revocations.

**Symptom.** In a rolling upgrade, a stolen token created another at the secondary, which still ran 0.4.0, while the primary restarted. The creator's revocation at the upgraded primary succeeded during the secondary's own upgrade.
Afterwards both nodes accepted the created token for good, and it paid 90,000 USD at each.

**Cause.** Release 0.4.0 neither states a creator's hash nor waits for the other nodes. A revocation ended only those of its tokens that the revoking node had at that moment.
One that arrived later looked like a token whose creator 0.4.0 had revoked, which the upgrade must spare. See [removed-secondary-keeps-tokens](removed-secondary-keeps-tokens.md).

**Fix.** A revocation by this release is stored and sent with `EndsDescendants`. Every merge ends the descendants of such a token, by name where they state no hash, and the node then fences them.

**Rejected.** Ending each newly received token whose creator is revoked: an empty node receives every token that way.

**Cost.** One optional field, which 0.4.0 ignores.

**Open.** A node of 0.4.0 accepts such a token until it has exchanged tokens with an upgraded node, and the revocation does not wait for that. The changelog's upgrade step says so.

**Test.** `TestRevocationEndsADescendantOfRelease4ThatArrivesLater`.

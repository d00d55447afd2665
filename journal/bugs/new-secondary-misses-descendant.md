# A secondary without tokens does not end a revoked token's descendants

**Found by** an independent tester (a model), testing the fixes of revocations.

**Symptom.** The primary was down, and the secondary had lost its tokens directory. A revocation there got 404 with "if it existed, it has now ended with its pending payments". A counter leg of a token that the revoked one had created then paid.

**Cause.** The node fences only the names that it knows, and `MayLackDescendants` needed the creator's record.

**Fix.** `MayLackDescendants` assumes that an unknown name had every scope. The name is still fenced, but a node that has received no tokens from another node responds with 503 and names the remainder.
A member's only node responds with 404 as before, and names the remainder instead of saying that the token has ended.

**Cost.** A mistyped name gets the same response, for `max_lifetime_ms` after the store began, or until another node sends its tokens. A node that has never stored a token counts from its last start.

**Later.** A node that had heard one other node assumed that it had every token, although that node may have lost its directory too. Each node [now states when its store began](returning-secondary-hides-forgotten-approval.md), and [version 5](forgotten-descendant-pays.md) needs no such record.

**Tests.** `TestRevocationOfAnUnknownNameFailsUntilANewStoreHasImportedTokens`, `TestRevocationOfAnUnknownNameReportsDescendantsAfterALostDirectory`.
In `TestRootTokenRevokesANameThatOnlyAnotherNodeKnows`, the secondary now receives an earlier state of the primary, which lacks the name.

# A token that had expired 7 days ago crashed a node of a member with a secondary

**Found by** an independent tester (a model), testing the fixes of tokens and revocations. No release has the bug.

**Symptom.** Eight days after a token's expiry, the primary panicked within seconds of the next token's creation.

**Cause.** Two fixes met. One deletes an expired token at a start or a creation, so the member's other node can still send it, and the merge skips it.
The other notes which nodes hold each received token, and assumed that the merge had stored it.

**Fix.** `recordHolderLocked` skips a token that the store lacks. The test of the deletion had called the merge directly, and not the import around it.

**Cost.** None.

**Test.** `TestImportSkipsAnExpiredTokenThatOnlyTheSenderRetains`.

# Bug: removed-node-exhausts-token-count

**Found by** an independent tester (a model), testing the fix of [catch-up-trusts-removed-secondary](catch-up-trusts-removed-secondary.md).

**Symptom.** A removed machine sent 10,000 revoked tokens to a node that was behind. That node stored them, and could create no further token.

**Cause.** A node that was behind took every revocation and decline, also of a token or an approval that it did not know.

**Fix.** It takes only those of known ones. The others wait in memory with the new tokens, and are discarded if their sender was removed.

**Test.** `TestNodeThatIsBehindTakesTokensOnlyFromANodeThatTheCurrentEpochTrusts` failed without the fix.

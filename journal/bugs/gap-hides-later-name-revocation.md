# A node with a gap missed the second revocation of a name

**Found by** an independent tester (a model), testing the fixes of tokens.

**How it showed.** The name's first revocation lay in one node's gap. That node created the token again, the other revoked the name without knowing it, and the token paid.

**Cause.** The search ended at the first index without an entry, which was in the gap.

**Fix.** With a gap, it reads the first 16 indexes whatever is missing. A gap that holds more revocations of one name can still hide a later one from a token that only that node knows.

**Tests.** `TestSearchForARevocationOfANameContinuesBehindAGap` failed before. The reproducer gets 401.

# Bug: offer-repeat-is-charged-after-upgrade

**Found by** an independent tester (a model), testing the upgrade from 0.2.0.

**Symptom.** A token repeated, after the upgrade, a request for a counter leg that 0.2.0 had signed. It was charged again, and got 403 `limit_exceeded`.

**Cause.** A repeat is recognized by a record of the token's request, which 0.2.0 did not write.

**Not changed.** The old record names no token, so the node cannot know whose repeat it is. Trusting it would let a limited token obtain another
token's signature, as in [limited-token-signs-other-memo](limited-token-signs-other-memo.md). It concerns only offers that are open during the upgrade,
and moves no money. The changelog has the upgrade step, and there is no test.

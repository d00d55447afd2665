# A flood of equivocations still exceeds 12 s in one seed of 40

**Found by** a model, restoring the 40 seeds of this bug's reproducer. [The fix](equivocators-block-preferences.md) was tested on five of them.

**How it shows.** Among 20 simulated signers on `harsh` with 5% loss, seed 30029 has a p99 of 12.6 s in the first 10 s of the attack, on protocol version 5. The other 39 seeds keep the limit, without a refusal.

**Cause.** Not traced. No fix was tried.

**Test.** `TestEquivocationFloodStillExceedsTheLimitInFewSeeds` is expected to fail. It also fails if more than 3 of the 40 seeds miss the limit; before the fix, 7 of 30 did.

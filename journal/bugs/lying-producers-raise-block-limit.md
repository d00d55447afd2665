# Liars that are most of the producers can raise the block limit (open)

**Found by** an independent tester (a model), testing latency under stress.

**Cause.** Blocks may grow once most producers fill theirs. With 100 signers and 50 producers, 33 liars are such a majority, and can raise the limit from 1.33 to 8 MiB.

**Why version 5 has no rule for it.** A block of the liars' filler is as valid as a block of payments, and members without a role can supply that filler in any number.
So a rule can only count producers. A threshold that 33 liars cannot reach is 34, and 17 producers can then hold the limit at its base, by crashing or with empty blocks.
[That was built, and refused 42,041 transfers](lying-signers-hold-most-producers.md#what-failed). It would also undo [the rule for crashed producers](half-of-producers-down-collapses.md).
Where every signer is a producer, both thresholds hold.

**Test.** `TestLyingSignersRaiseTheBlockLimitOnlyIfNotAllSignersProduce` expects the bug with 100 signers, and none with 50.

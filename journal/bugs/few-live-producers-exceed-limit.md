# With a third of the producers or fewer running, large transfers are refused and slow (open)

**Found by** an independent tester (a model), testing the fix of [half-of-producers-down-collapses](half-of-producers-down-collapses.md).

**Symptom.** Ten signers, of which four produce, on protocol version 5. Three signers crash, which is within the fault bound, and all three are producers.
Real nodes then refused 26,500 of 60,000 transfers of 2 KB at 3,000/s as `overloaded`, and none if only two of the three were producers. In the simulator at 8,000/s, accepted transfers took up to 21 s. Memos of 200 bytes were not affected.

**Cause.** Blocks grow only if over a third of all producers have large ones, so the last producer stays at the base limit.

**Why it stays open.** Below that threshold, a lying third could raise the limit alone. The rule is one of validity, so any other needs a protocol version. It cannot happen where every signer is a producer.
Why the refusals do not keep the accepted transfers within 12 s was not traced.

**Test.** `TestBlocksOfAQuarterOfTheProducersStillMissThePromise`. The scenario `max-size` passes with the same crashes, so a test of the block limits needs `Config.MemoSizeBytes`.

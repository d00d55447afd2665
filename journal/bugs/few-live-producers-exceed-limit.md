# With a third of the producers or fewer running, large transfers are refused and slow (partly fixed)

**Found by** an independent tester (a model), testing the fix of [half-of-producers-down-collapses](half-of-producers-down-collapses.md).

**Symptom.** Ten signers, of which four produce, on protocol version 5. Three signers crash, which is within the fault bound, and all three are producers.
Real nodes then refused 26,500 of 60,000 transfers of 2 KB at 3,000/s as `overloaded`, and none if only two of the three were producers. In the simulator at 8,000/s, accepted transfers took up to 21 s. Memos of 200 bytes were not affected.

**Cause.** Blocks grew only if over a third of all producers had large ones, so the last producer stayed at the base limit.

**Fix,** in version 5. The threshold is at most the number of producers that remain if every faulty signer is a crashed producer. That changes only layouts with more than about twice as many signers as producers,
so not equal sets, and not 100 signers with 50 producers. In those layouts the liars can be most of the producers, and [could already raise the limit](lying-producers-raise-block-limit.md).

**Result,** simulated. At 3,000/s nothing is refused, and the slowest transfer takes 2.9 s. At 8,000/s, four seeds refuse 2,000 to 12,000 transfers instead of about 80,000, and their slowest take 4.6 to 21.4 s.

**What is left.** One producer of four has 2.5 blocks per second, which carry 21 MB/s at the highest limit, against a load of 16 MB/s. The backlog from the time in which its blocks grow hardly drains.
Routers book its blocks up to 4 s ahead, so each omission from a full one costs that long.

**Tests.** `TestBlocksOfAQuarterOfTheProducersGrowOnVersion5` and `TestGrowthNeedsNoMoreProducersThanSurviveTheCrashOfAThirdOfTheSigners`. `TestBlocksOfAQuarterOfTheProducersStillMissThePromise` expects the rest.
The scenario `max-size` passes with the same crashes, so a test of the block limits needs `Config.MemoSizeBytes`.

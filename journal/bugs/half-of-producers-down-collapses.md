# With half of the producers down, transfers of 2 KB waited ever longer, and none was refused

**Found by** an independent tester (a model), testing latency under stress.

**Symptom.** Two of four producers were killed at 8,000/s of 2 KB. About 3,000/s became final, the p99 rose past 38 s, and every transfer was accepted.

**Causes.**

1. Blocks grew only if more than half of all producers had large blocks, so crashed producers held the limit at its base.
2. Admission estimates the backlog as at most three times what blocks show. This one was in the routers.
3. A node refused a member that was over its byte quota only on the notices of most producers, which half of them cannot be. Its transfers then waited up to 26 s in the simulator, without a refusal.

**Fix.**

1. From version 5 on, a majority of the producers with a block in the window suffices, if it is over a third of all. The simulated p99 is then 2.8 s, without refusals, and the reproducer's real nodes take 2.3 s.
2. [A node refuses while its own backlog needs over 6 s](resends-collapse-full-uplink.md). Version 4 thus carries about half of this load, with a p99 of 9.0 s.
3. The notices of most connected producers suffice, if those are more than can be faulty. The same transfers then wait at most 10 s, and the rest are refused.

**The rule gives liars nothing within the fault bound.** Let `n` be the number of producers, `d` of them down and `l` lying. The liars raise the limit if `l > (n - d) / 2`, and so `l + d > n / 2`.
Where that many signers can be faulty, they [could already raise it](lying-producers-raise-block-limit.md) in version 4. A threshold of all faulty signers plus one would need 34 of 50 producers, and bring this bug back.

**What failed.** A window of 12 s instead of 5 s beyond one rotation keeps the growth while finality lags. It made attacks under packet loss 5% slower, since those make blocks grow too.
The third cause first looked like a failure of the rule. The simulator's transfers are mostly unfunded, and so cost eight times their bytes.

**Cost.** Each producer applies its share of the byte quota alone, so a member's quota still halves with half of the producers down, to 7.7 MB/s by default.

**Tests.** `TestProducersWithoutARecentBlockPreventGrowthOnlyUpToVersion4`, `TestBlocksOfHalfOfTheProducersCarryTheFullLoadOnVersion5`, `TestBlocksOfHalfOfTheProducersCauseRefusals` and `TestQuotaNoticesOfMostConnectedProducersCauseRefusals`.

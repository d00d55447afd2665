# A short split quarantined honest producers

Found by an independent tester (a model), testing under stress. The reproducer is `honest-producers-quarantined`.

**Symptom.** After a split of 2 s, two producers got no transfers for 30 s.

**Cause.** One missing block caused a report of 30 s, which doubled with each relapse.

**Fix.** Only a late block that another producer's timely block cites has split the votes, so only that causes the long report. Any other lapses one rotation and 4 s after
the last late block, however often it recurs. A citation counts only if its producer has missed no block lately, and if this node was getting most blocks. The gap is now 5.5 s.

**Changed tests.** The earlier test of a report's duration required the 30 s for missing blocks, and is replaced by `TestProducerWithMissingBlocksIsReportedUntilShortlyAfterItsReturn`. The test of relapses now uses selective deliveries.
`TestRecentSingleLateBlocksDisplaceNoRepeatedOnes` needs three late blocks, because two are no outlier when every producer has one.

**Cost.** An attacker whose late blocks nobody cites is listed only briefly each time.

**Tests.** `TestProducerWithMissingBlocksIsReportedUntilShortlyAfterItsReturn`, `TestProducersThatWereCutOffTogetherAreReportedBriefly`,
`TestOnlyALateBlockThatATimelyOneCitesCausesALongReport`.

# The block limits stopped scaling at high block rates

Found by an independent tester (a model), testing under stress. The reproducer is `block-limit-floor-doubles-filler`.

**Symptom.** At 50 blocks/s, a third of the producers could make every node execute 30,000 operations/s, twice as many as at the default rate.

**Cause.** A block always had room for one full batch, and that floor binds above 25 blocks/s. The floor of the signatures binds above 80.

**Fix.** In protocol version 3, the limits scale down to an eighth of those floors. One block per 200 ms has room for a full batch beside its operations and a quarter of its bytes, and routers send a batch that
would take over half of a block only there. With liars that use that room too, the reproducer measures 17,800 operations/s; its limit is 19,500.

| Option | Verdict |
|---|---|
| Limit the sum of a producer's blocks in the block's past | A Byzantine producer chooses its past, and can leave its own blocks out. |
| Scale the batch limit too | Clients that sign 2,000 operations, as the manual allows, would be refused. |
| Room for one batch instead of on top | Any other operation in the queue would keep a full batch out. |
| All of a block's bytes beside the batch | Byzantine blocks of 930 KB raised the p99 of one simulated seed of `wide-byzantine` from 3.8 to 5.6 s. |

With a quarter, that scenario on 50 nodes had a p99 of 4.9 s over nine seeds, against 5.3 s with the old limits. Over the first four seeds it had 6.0 s against 4.3 s. One seed decided each comparison.

**Cost.** Above 25 blocks/s, the network carries five large client-signed batches per second until the limits grow, and the limits start lower. The default rate is unchanged.
Version 2 keeps the floor, since it is a rule of validity. The expected-failure script shows that.
No rule of the node was found, and none was tried: such a block is valid and looks like an honest one with a full batch, and a node must execute it once any producer of 0.2.0 cites it.

**Tests.** `TestLimitsPerSecondOfVersion3DoNotRiseWithTheBlockRate`, `TestOneBlockPerSlotHoldsAFullBatchAt50BlocksPerSecond`, `TestOnlyABlockWithBatchRoomMayExceedTheSignatureLimit`,
`TestFullClientBatchReachesABlockWithRoomAt50BlocksPerSecond`.

# With half of the producers down, transfers of 2 KB waited ever longer, and none was refused

**Found by** an independent tester (a model), testing latency under stress.

**Symptom.** Two of four producers were killed at 8,000/s of 2 KB. About 3,000/s became final, the p99 rose past 38 s, and every transfer was accepted.

**Causes.**

1. Blocks grow only if more than half of all producers have large blocks, so crashed producers hold the limit at its base.
2. Admission estimates the backlog as at most three times what blocks show. This one was in the routers.

**Fix.** For the second cause, [a node refuses while its own backlog needs over 6 s](resends-collapse-full-uplink.md). In the simulator, the accepted transfers then have a p99 of 9.6 s.

**Left.** The first cause is a rule of validity, so version 4 carries only about half of this load. The reproducer counts a refusal as an infinite latency, and so still fails.

**Test.** `TestBlocksOfHalfOfTheProducersCauseRefusals`.

## Rule for version 5

In `ComputeGrowthPercent`, let `active` be the number of producers with any block in the window, including an empty one, and `n` the number of producers. The growth is that of the `q`-th largest of their percentages, with

    q = max((n-1)/3 + 1, min(n/2 + 1, active/2 + 1))

and is zero if `active < q`. Version 4 has `q = n/2 + 1`. The tester built this rule, and measured a worst p99 of 3.3 s without refusals.
It keeps a third of the producers from raising the limit alone. Where the faulty signers can be more than a third of the producers, the first term must be the number of faulty signers plus one, or they could raise it whenever honest producers are down.

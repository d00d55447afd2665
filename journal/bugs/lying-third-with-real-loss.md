# Bug: lying-third-with-real-loss

**Found by** an independent tester (a model), testing the fixes for latency.

**Symptom.** 10 nodes on real TCP with BBR, 300 ms, 1% loss and 140 transfers/s, of which three run `unreported-large`: 21 to 32 s in five of eight runs, three with refusals. Commit 58f93f6 took 10 to 14 s in four runs and 30 s in one, so it may be a regression. A silent third took 10.9 s.

**Cause.** Traces of each node's blocks, reports and late producers showed four steps.

1. Until a node detects the loss, which took 4 to 12 s, Δ is 350 ms, and one retransmission looks like withholding. In a region of two producers, one such report makes an honest producer suspected for 16 s.
2. Honest suspects displace an attacker from the three late producers. Six suspects void the reports and start the coordination, which discards the suspects and fetches the listed 2 MiB blocks.
3. Honest producers cite a withheld oversized block once it is ten rounds old and its producer is not quarantined. A node without a current inventory does not count as lacking it.
4. The victim region needs about 4 s per fetch, and honest blocks then reach it 4 to 12 s late. Every certificate needs that region.

Small networks coordinate only since 58f93f6, so the second half of step 2 is new. One run took 17 s with refusals without coordination, so undoing that would not suffice.

**Attempts.** The slowest transfer of each run, with tracing and three runs at once on 8 cores. In the runs marked †, the forwarder lacked CPU time, so the script gives no verdict.

| Build | Slowest transfer, s |
|---|---|
| Before | 5.3, 10.4, 17.0, 29.6 †, 34.5 †, 40.9 † |
| Every oversized block waits until a quorum of the voters list it, for up to 8 s without loss or a quarantine | 6.6, 7.7, 9.4, 26.9 †, 34.2 †, 35.6 † |
| Only those of quarantined producers and non-voting signers wait, without a timeout. Suspected non-voting signers rank first, and do not count toward voiding. | 4.9 to 8.3 in nine runs, without refusals |

The last attempt failed `TestFewProducersCoordinateWhileTheRegionsReportsAreVoid` with a p99 of 13.9 s in seed 0 of `false-region-voting-large`. There the attackers vote, so the honest
signers that lag are the non-voters. At 29 s, the falsely reported victim 15 ranked first and stayed quarantined at a node where the original ranking released it. The ranking alone reproduces the 13.9 s, and the wait for voters alone changes none of 18 seeds.
The exclusion from voiding had the same flaw: alone, it raised seed 2 from 8.2 to 17.4 s.

The table has the p99 of the worst 10 s in that scenario, as mean and number of seeds over 12 s. Seeds 200 to 223 were not used to select a form. No constant changed.

| Non-voting suspects rank first and do not count toward voiding | Seeds 0 to 17 | 100 to 135 | 200 to 223 |
|---|---|---|---|
| Never (before) | 9.22, 1 | 9.51, 2 | 9.33, 1 |
| Always | 9.75, 2 | | |
| If they have not voted since they became suspected | 9.61, 2 | | |
| While only a quorum votes | 9.27, 1 | 9.80, 3 | |
| Under both conditions | 9.22, 1 | 9.75, 3 | |
| While only a quorum votes and the node does not coordinate (the fix) | | 9.51, 2 | 9.31, 1 |

**Fix.** The last row. With fewer than 25 producers, an oversized block of a quarantined producer or a non-voting signer is also cited only once a quorum of the voters list it.

**Results** of the script, one run at a time on 6 cores of a shared machine with 32.

| Build | Slowest transfer, s | Load average |
|---|---|---|
| Before | 19.1 with refusals, 19.4, 25.7 | 29 to 51 |
| The fix without its condition on coordination | 5.1, 5.6, 6.9, 7.0, 8.4, 8.6 | 17 to 56 |
| The same, with other tests on the same cores; not traced | 13.2 | 83 |
| The fix | 4.7, 6.6, 6.7 | 9 to 34 |

**Cost.** An honest producer's oversized block waits longer while that producer is quarantined or does not vote.

**Limits.** If some attackers vote, only the wait for voters applies; that was not run on real TCP. With and without the fix, `false-region-voting-large` exceeds 12 s
without any loss in seeds 10, 123, 129 and 207, the last with 19.4 s. That belongs to [the open bug](byzantine-region-voids-reports.md#the-second-attempt) of that attack.

**Tests.** `TestOversizedBlockOfAnUntrustedProducerAwaitsAQuorumOfVoters` and `TestFalseReportsOfVotersKeepNonVotingWithholdersQuarantined` fail without the fix.
`TestLaggingSuspectIsTreatedAsAVoterWhileMoreThanAQuorumVotes` and `TestNonVotingSuspectsCountTowardVoidingDuringCoordination` each fail without one of its conditions.

# A Byzantine region kept its quarantine away

Found by the lab's attack `false-region-large`, which was written to test [the regional reports](withheld-large-blocks.md).

**Symptom.** A third that held a region and withheld 2 MiB blocks from another delayed transfers by up to 40 s, for as long as it ran.

**Cause.** Honest producers cited the withheld blocks, and the victim region accepted every later block 3 to 6 s late, while every certificate needed it.
The only defense was to blame producers, and two regions that blame each other are symmetric.

**Fix.** With 25 or more producers, nodes [coordinate](../../docs/consensus.md#coordination), and a region's reports no longer count. Votes break the symmetry:
an attacker that does not vote has no say in availability, and one that votes makes the victims unnecessary. No rule of the ledger changed.

Figures are the p99 of the worst 10 s in seconds, with 50 simulated nodes on `harsh`, 8,000/s and 1% loss, over the first 15 s of an attack. Each is the mean
of 3 to 6 attacks with 3 to 6 seeds each, and the worst run. The attacks differ between rows, and differences below 0.5 s are noise. Rows marked † force the loss
detection on from the start.

| Attempt | Mean | Worst |
|---|---|---|
| Before | 13.0 | 20.0 |
| † Nothing else | 10.5 | 24.0 |
| † No contested mode, and a later nominator | 10.0 | 24.0 |
| † And votes only for blocks older than 2.5 s | 11.3 | 21.7 |
| † And no quarantine at all | 13.1 | 19.4 |
| † Fetch what the inventories list | 12.6 | 29.5 |
| † The same without regional reports | 15.2 | 30.8 |
| † And cite a fresh block only once most inventories list it | 13.8 | 18.3 |
| † Fetch, and vote by preferences, with regional reports | 12.0 | 24.5 |
| † The same without them, preferring the best closed round | 16.1 | 29.7 |
| † Cite only what the voters' regions hold; signers apply that check to their usual rules | 13.2 | 23.5 |
| † The same; signers vote for their own best available block | 9.0 | 11.9 |
| That with real triggers, and rounds of four slots at once | 10.1 | 29.6 |
| And the latest round always wins | 13.8 | 47.8 |
| Preferences instead, with voters from certificates only | 9.2 | 16.6 |
| Voters from direct votes too; support needs two thirds of the stated preferences, and liars now state one | 12.5 | 30.8 |
| Support needs half of the signers, and only the lacking regions count against the quorum | 8.5 | 9.9 |
| The same, with notarize votes as evidence of voting | 9.8 | 13.3 |

The fetch alone fails because it still takes 2.3 to 3.5 s. [The onset](attack-onset-with-loss.md) has the further changes and the results.

**Left by this attempt.** Coordination made 10 nodes slower. From 20 s after the fault, a crash with 2 KB transfers took 9.1 to 16.7 s with refusals in 2 of 6 seeds, and `unreported-large` without loss
took 7.2 to 8.8 s against under 4. So smaller networks keep the regional reports and this bug: 20 nodes gave 10.3 to 22.0 s. The limit of 25 lies between the sizes that were measured, 10 and 30.

These attacks were only reasoned, and the lab has none of them:

- Signers that vote only while they are not needed stay voters, and can list a withheld block. It is then cited until the next finalization without them.
- With relayed votes, a slow honest signer may miss every certificate and count as no voter. Voters that hold a region can then make blocks wait for 5 s.
- Different preferences for different signers can split the votes, if at least a sixth of the signers prefer each side.

**Cost.** See the onset's entry.

**Changed tests.** None. The lab's empty inventories now prefer their anchor, so that they count among the preferences.

**Tests.** `TestAttacksOnManyProducersKeepThePromisedLatencyFromTheirOnset`, and those in `forkchoice/coordination_test.go` and `catchup/listed_test.go`.

## The second attempt

**Fix.** With fewer than 25 producers, a signer's regional reports count only while it votes. Liars that withhold their votes then cannot void or outrank the victims' reports.
If voting liars void them, nodes coordinate. While a region reports anybody under packet loss, resends are [urgent](attack-onset-with-loss.md#the-second-attempt).

The threshold stays. No single rule served both sizes:

| Attempt | Result |
|---|---|
| Coordinate under packet loss at every size | A crashed third of 10 took 9.7 s instead of 7.2 s, and on real TCP 13 to 19 s instead of 7 to 12 s. |
| Coordinate, and apply the regional reports too | False reports quarantine honest producers: 17.6 s instead of 10.3 s. |
| Coordinate after any regional report under loss | `unreported-large` took 12.5 s instead of 8.7 s. |
| Coordinate when finality lags in spite of reports | It replaced reports that were about to work, and honest loss on real TCP started it. |

**Results,** as the p99 of the worst 10 s in eight seeds that were not used for tuning, on `harsh` over 30 s. None of these had a refusal.

| Nodes | Attack | Loss | p99 | Over 12 s | Slowest transfer |
|---|---|---|---|---|---|
| 20 | `false-region-large` | None | 4.2 to 7.0 | 0 | 7.3 |
| 20 | `false-region-large` | 1% | 7.3 to 11.2; before 10.3 to 22.0 | 0 | 15.5 |
| 10 | `false-region-large` | 1% | 8.4 to 11.5 | 0 | 12.0 |
| 20 | `false-region` | 1% | 5.8 to 12.3 | 1 | 12.7 |
| 20 | `false-region-voting-large` | 1% | 9.1 to 13.2 | 3 | 14.7 |

**Open.** Among the seeds used for tuning, `false-region-large` with loss twice had a p99 of 14.6 s, once with refusals on 10 nodes. In both, the victim region took 5 to 11 s to fetch withheld blocks
that were cited before the quarantine, and the list of late producers was briefly empty. Why was not found. The script now shows `false-region-voting-large`.
Liars that vote only in some finalizations are still only reasoned.

**Tests.** `TestFewProducersCoordinateWhileTheRegionsReportsAreVoid`, `TestRegionalReportsCountOnlyFromVotersAndWithoutCoordination`.

**On real TCP.** An independent tester (a model) ran 7 nodes with 1% loss, of which one had crashed and one ran `false-region-voting-large`. Five runs took 10.1 to 17.3 s at 82699d6, four of them over 12 s.
Before f0b7d20 they took 5.5 to 38.1 s, two of them over 12 s. Each build had one run with refusals.

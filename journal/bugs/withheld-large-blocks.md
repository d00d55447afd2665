# Blocks withheld from one region delayed transfers

Found by an independent tester (a model), testing under stress, and [known before](../decisions/consensus/quarantine.md#attacks-on-one-region). The reproducer is `withheld-large-blocks`.

**Symptom.** A third that withheld 2 MiB blocks from one region delayed transfers by 10 to 20 s, for as long as it ran.

**Cause.** The region's producers were too few to have the attackers quarantined.

**Fix.** A header lists a withholding producer twice, which release 0.2.0 reads as one report. More than a third of one region's producers then make it late, and
its blocks are merged only once those reporters have them. The reproducer's worst 10 s had 6.7 s, and the intervals after the onset 3.3 s.

Figures are as in [packet-loss.md](../decisions/consensus/packet-loss.md), with loss unless stated.

| Attempt | Result |
|---|---|
| Count a region's ordinary reports | Worse than nothing: a healthy network went from 7.0 to 9.8, because one node's noise listed honest producers. |
| Count them once final, not once accepted | 15.8 against 12.6. A lagging region's blocks are merged last. |
| Merge once most of the region claims to have the block | Up to 30 s: the Byzantine half of a region claimed it. |
| Report a block only once it has arrived | `false-inventory-large` with 50 nodes and no loss: 11.4 against 9.1 |

## A Byzantine region

The new attacks `false-region` and `false-region-large` hold a region and report honest producers.

| Rule | `false-region` | `false-region-large` |
|---|---|---|
| 50 nodes: a lower block limit for every reported producer, as proposed earlier, and a quarantine for a third | 41.3 | 22.8 |
| Without the lower limit | 32.5 | 16.8 |
| 30 nodes: medians ignore late producers, and use peak sizes | 11.1; 4.7 without loss | 18.0; 18.4 |
| 30 nodes: no regional rule at all | 10.2; 2.6 | 19.5; 10.4 |

The empty blocks of attackers and of quarantined producers had taken the median size to zero. Every honest block was then oversized, or limited to 128 KiB.

Two regions that accuse each other are symmetric, so no node can tell which one lies. The regions' reports are therefore void while they name over half of the producers.

**Open.** A third that holds a region can void a victim's reports, and `false-region-large` then lasts: 10 to 40 s with 50 nodes without loss, and over 12 s in 4 of 8 seeds.

**Cost.** Such a third can also have a third of the honest producers quarantined. `false-region` gives up to 7.5 s without loss. With loss it gives 12.5 with 10 nodes
and 14.1 with 50, at worst 21.8, mostly because routers meet more censoring producers.

**Not built.** Trusting only the regions whose signers vote would defeat the lab's attacks, but not one that votes now and then. Pushing each reported block to its reporters, and merging it
after a fixed wait, would need no trust, but spends the bandwidth that the quarantine saves.

**Changed tests.** `evasive-flip` is now quarantined within the run of `TestEveryCombinedAttackUsesItsTacticsAndIsSurvived`, so its trace has both kinds of delivery.

**Tests.** `TestBlocksThatOneRegionLacksKeepThePromisedLatency`, `TestMissingBodyIsReportedAsWithheldWhileATimelyOneWaitsForItsPast`, `TestEmptyBlocksOfLateProducersDoNotLowerTheMedianSize`,
and those in `regional_reports_test.go`.

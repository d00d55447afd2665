# Coordination on real links

Two measurements showed that [acknowledged citations](acknowledged-citations.md) missed 12 s. `echoed-regional` took 16.3 s in one of six simulated seeds with 50 signers.
On [separate machines](../../measurements/separate-machines.md), `echoed-threshold` collapsed. Figures are the p99 of the worst 10 s on `harsh`, in seconds: the mean (worst seed) with 50 simulated signers, unless noted.
[The patch](coordination-on-real-links.patch) has the later variants behind switches. The seeds are few, and those that chose a change also measured it.

## Two majorities

A trace showed two halves of the honest signers on different chains for 12 s. A block was supported by 26 of 50 preferences, so 16 echoing signers and 10 honest ones sufficed for each.

| Change, seeds 1 to 6 | `echoed-regional` | `boundary-echoed` |
|---|---|---|
| None | 8.5 (16.3) | 7.1 (9.3) |
| Demotion applies while overdue | 7.4 (9.3) | 7.0 (11.5) |
| A late block displaces no preference for a later round | 8.6 (12.5) | 6.7 (8.2) |
| The chain may change twice as often | 8.8 (16.3) | 6.4 (7.1) |
| At most a third of the signers may depart from a supported block (chosen) | 7.7 (8.5) | 7.0 (7.9) |
| That, and a rank timeout of 3Δ instead of 2Δ (chosen) | 6.8 (7.2) | 6.6 (7.9) |

A supported block now needs most honest signers, so producers and signers keep to it after the agreement timeout too. That was a wrong guess for another stall of 16.6 s,
in which Byzantine signers completed four conflicting notarizations: it stayed at 16.8. With the longer rank timeout, that seed took 6.7, and eight seeds 6.3 (7.2).
The timeout costs `mixed` on `wan` 2.7 (3.8) against 2.4 (2.7). Nothing proves that another schedule does not repeat that stall.

## Bytes

The simulator collapsed too once its links had 250 Mbit/s instead of 1,000. A node received 4.1 MB/s of repair shards and 1.6 MB/s of pulls for the same blocks, and sent 3.8 MB/s of shards to Byzantine peers.

| `echoed-threshold`, two seeds | 1,000 Mbit/s | 250 Mbit/s | MB/s per node |
|---|---|---|---|
| Repair and pulls | | 15.7 (15.8) | 12.8 |
| The same, with a lower priority for both | 6.3 (6.3) | 13.8 (14.9) | 12.8 to 13.4 |
| Repair only | 9.1 (10.1) | 18.3 (20.9) | 12.1 |
| Pulls only | 6.7 (7.4) | 10.5 (10.5) | 8.8 |

In 23 other cases of one seed each, pulls alone were about as fast. But a crashed third took 4.8 (5.6) against 4.0 (5.4) in eight seeds, so repair stays, and is suspended while finality is overdue.
That also removed the list of held blocks from its request. Three changes follow from the machines' counters, and were not measured by themselves there:

- One node served 27 MB/s of pulls. Every node chose the nearest holder, which the simulator's equal delays hide. Similar round trips are now a tie, which is broken at random.
- A pull of an unknown block assumed 256 KB, so it timed out and was repeated. It now assumes the base block limit.
- Inventories took 8.5 GB during a stall. They now omit the past of old blocks, which halved that.

Leaving listed blocks to three seeds per region saved a third of the pulled bytes, but no time, and was dropped.

## Regions with Byzantine relays

Traces from the machines showed honest blocks arriving after 1.5 to 3.6 s in the two regions whose relays were 45% and 65% Byzantine. Every certificate needs the honest signers there, because the others withhold their votes.
That also identifies them. So after overdue finality, signers that are missing from the finalizations are the last choice as relays and holders. At 300 Mbit/s, `echoed-threshold` fell from 12.0 (12.2) to 8.3 (8.3).
Signers that vote only to become relays make the starved signers unnecessary. One that alternates was not tested.

## Demoted producers' blocks

`unreported-large` on 10 nodes at 20,000/s missed its settled p99 of 4 s. The demoted producers' blocks of 4 MB were repaired, and then merged and executed by every node.
Each row has 20 runs: ten seeds in both versions.

| Variant | Settled p99: typical | Runs above 4.5 | Worst |
|---|---|---|---|
| Before this entry's changes | 3.8 | 2 | 12.1 |
| With those above | 3.8 | 4 | 7.0 |
| No repair of a demoted producer's blocks | 3.3 | 8 | 12.2 |
| That, and a demoted producer's block is late even if it waits for its past | 3.1 | 4 | 8.6 |
| Those, and a citation needs the voters' quorum while overdue too | 3.1 | 2 | 10.4 |
| The first two, and coordinating signers omit such blocks from their inventories (chosen) | 3.0 | 1 | 4.8 |

Without repairs, a withheld branch grew, and its blocks no longer counted as late. The demotion lapsed, and one region had to fetch the whole branch.
Two variants passed the test's three seeds while a third of the other runs took 6 to 12 s, so those seeds alone would have chosen wrongly.

## On the machines

The question was whether these changes end the collapse. The layout was that of [the earlier runs](../../measurements/separate-machines.md), with 5% loss, on machines of which one to three lost about half of their CPU time to other tenants.
With a third of the signers silent, every certificate waits for those. No run had the changes to demotion. Each figure is one run.

| Layout | Case | Before | After |
|---|---|---|---|
| 50 signers, one per machine | `echoed-threshold`: worst 10 s | 14.9 | 8.8 without the longer rank timeout; 12.3 with it, after a healthy phase of 8.0 |
| | The same: bytes sent | 67 GB | 42; 43 GB |
| | `mixed`: worst 10 s | | 8.7 |
| | Crashed third: p99 of the worst region, alternately | 4.5, 7.0, 4.9 | 4.8, 4.7, 6.2; 6.0 in a longer run |
| 100 signers, two per machine | `echoed-threshold` | 27% refused | 12 to 22% refused, in three runs with parts of the changes |
| | `mixed`: worst 10 s | 14.0, on other machines | 12.0 without repair; 14.7 |

With 50 signers, nothing was refused. With 100, the collapse remains. Two nodes then share a tunnel of about 500 Mbit/s, whose rate they measured at up to five times that, so no limit for full links applied.

## New seeds

The final build ran eight of the slowest attacks with the new seeds 30001 to 30005, at 5% loss, for 25 s. The required 30 seeds of every attack, and 100 signers, were not run.

| Attack | 20 signers | 50 signers |
|---|---|---|
| `echoed-regional` | 6.2 (8.6) | 6.3 (6.9) |
| `echoed-threshold` | 4.5 (5.2) | 5.8 (6.5) |
| `boundary-echoed` | 6.2 (8.0) | 7.3 (8.3) |
| `split-acknowledgments` | 5.5 (6.6) | 7.6 (9.4) |
| `regional-relays` | 5.4 (6.4) | 7.6 (9.9) |
| `sync-submitters` | 5.7 (6.6) | 7.1 (7.7) |
| `mixed` | 5.2 (6.3) | 5.8 (7.0) |
| `equivocation-flood` | 8.3 (**13.4**, seed 30003, with 51 refusals) | 8.5 (8.8) |

That miss was not traced. Before this entry's changes, those five seeds gave 7.4 (10.9).

# Version 2 on separate machines

[docs/performance.md](../docs/performance.md) has the figures. This entry has every run that it leaves out, and what the runs taught.

## Commits

| Commit | Runs |
|---|---|
| ba9d181 | `byzantine` and `harsh-byzantine` at 400 nodes, `large`, `harsh`, `harsh-crash`, `max-size`, `overload`, `boundary-listed`, `split-confirmation-large`, `adapted` on `harsh`, and `wide-byzantine` on 20 machines |
| c44b005 | `greedy`, `acceptance`, `member-failover` with HAProxy, and the promise check with 30 members |
| aa3763b | All others |

c44b005 adds a peak rate per member, a cache for look-ups, and fixes to resends and expiry markers.

## Against release 0.1.0, at 400 nodes

| p99, s | 0.1.0 | Version 2 |
|---|---|---|
| `steady` | 1.41 | 1.10 |
| `crash` | 2.94 | 1.71 |
| `byzantine` | 3.71 | 3.88 |
| `harsh-byzantine` | 7.2 | 6.23 |
| `delay-step` | 11.9 | 5.29 |
| Nominated views per 100 checkpoints, with a third lying | About 70 | 0 |

The aim was to halve the wait under faults with GHOSTDAG in charge. GHOSTDAG is in charge, and crashes and delay steps cost 42% and
55% less. **With a third lying, the wait did not fall.** The simulator gave 2.3 to 2.6 s for that case. Real blocks arrive 30
to 60 ms later, and with a quorum of every honest signer, the slowest of 67 shared machines sets each certificate's time.

The mixed attack at 400 nodes went from 8.78 to 5.82 to 3.9 as rules changed ([slot-votes.md](slot-votes.md),
[block-availability.md](block-availability.md)). Each of those causes was invisible in the simulator, and was found by logging,
for every block and node, the times of its arrival, acceptance, vote and commit. We should have run 400 real nodes before tuning any rule.

## Runs that are not in the manual

| Run | Result |
|---|---|
| `steady`, 400 nodes, with a load generator that lost 18% of its CPU time | p99 1.56. The next generator, without such loss, gave 1.11 on a later build. Select the generator's machine first. |
| `byzantine`, 400 nodes, aa3763b | A machine was lost after 110 s. The p99 at the creditors was 4.11, and the history check did not complete. |
| Three runs at 400 nodes, ba9d181 | They never started: one host had another start time, and then another was lost. That cost the runs of `harsh`, `harsh-crash` and `max-size` at 400 nodes, and all repetitions. |
| `boundary-listed` and `split-confirmation-large`, aa3763b | 9.97; over 21 with refusals. |
| `burst-40k`, 50 nodes on 15 machines | Version 2 finalized 23,100/s on average, and version 1 of the same build 22,700/s. The machines limit both. |
| `harsh`, 50 nodes, earlier builds | 2.29 and 2.78. |
| `gray`, an earlier build | Worst 10 s: 5.01, with slow disks. |
| `greedy`, `acceptance`, aa3763b | Refusals; see [peak-rate.md](peak-rate.md) and [acceptance-cost.md](acceptance-cost.md). |

## Correctness

`mixed-faults-activation` with 50 members and `mixed-faults` with 40, each on 15 machines at 2,000 transfers/s, held all 22 verdicts
of the [promise check](promise-check.md). So did `mixed-faults-activation` after the last fixes, with 30 members at 1,000/s.

Of 100,200 random simulator seeds on aa3763b, 19 failed: ten stalls after a quorum's clocks had jumped, five rebroadcasts in a
version 1 epoch, two evicted votes, and two false alarms of the checker. 9,000 earlier seeds had shown none of these. Of 100,300 on
ba9d181, one failed: a node with a lagging clock resent its batches too late. All are fixed.

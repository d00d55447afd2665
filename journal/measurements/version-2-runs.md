# Version 2 on separate machines

[docs/performance.md](../../docs/performance.md) has the figures of the second campaign. This entry has the first one, every run that the manual leaves out, and
what the runs taught.

| p99 at 400 nodes, s | 0.1.0 | First campaign | Second campaign, 755c6a3 |
|---|---|---|---|
| `steady` | 1.41 | 1.10 | 1.12, 1.09, 1.09 |
| `crash` | 2.94 | 1.71 | 2.67, 1.56, 1.61 |
| `byzantine` | 3.71 | 3.88 | 2.33, 2.69, 2.69 |
| `harsh-byzantine` | 7.2 | 6.23 | 5.12, 4.01, 6.51 |
| `delay-step` | 11.9 | 5.29 | 4.76 |
| `burst-40k`, refused | Saturates near 28,000/s | 21% of 45 s | 30% of 90 s |
| `large` with 1,000 nodes, a third lying | 4.5 to 5.7, with refusals | 4.05 over 60 s | 7.03 over 40 s |
| Nominated views per 100 checkpoints, with a third lying | About 70 | 0 | 0 |

## The second campaign

It follows the [quarantine](../decisions/consensus/quarantine.md), [the votes on one chain](../decisions/consensus/one-chain.md), [the admission window](../decisions/submission/admission-window.md) and
[the capacity work](capacity.md). With a third lying, the wait is now about 0.7 of the release's, not half. The rate that one-core nodes sustain has not moved.
At 1,000 nodes the onset was slower than before, on 225 machines instead of 250; we did not trace it.

| 50 nodes, p99 in s | First campaign | Second |
|---|---|---|
| `split-confirmation-large` | Over 22, half refused | 3.93 |
| `boundary-listed` | 7.01 | 3.23 |
| `overload` | 29.4 | 10.1 |
| `acceptance` | 5% refused | 2.58 |
| `steady-client-signed` | 2.71 | 1.72 |
| `gray` | 3.53 | 2.07 |
| `greedy` | 2.20 | 1.45 |
| `payroll`, slowest file | 4.35 | 3.44 |
| `max-size` | 2.92 | 2.76 |

The second campaign's attack phases are three times as long, which also dilutes their onset.

| Run that is not in the manual | Result |
|---|---|
| The router balances its batches by each producer's load | One run each: `burst-40k` 3.9 to 3.2 for accepted transfers, and `max-size` 2.7 to 2.5. Kept. |
| Admission's limit ends below a usage of 0.92 instead of 0.75 | `burst-40k` refused 3%, and `overload` had 5.45 instead of 7.7. Not kept, because the simulated overload test then fails. It deserves a comparison over several runs. |
| Earlier builds, 50 nodes | `steady-client-signed` 1.19, `max-size` 2.56, `late-branch` 4.23, `timely-large` 3.18. |
| `partition-region` and `partition-split-no-refusal` for 90 s, 50 nodes, 74f234c | Caught up in 13.9, with the others at 1.19 and 2.41 after the heal; latency normal in 50. |
| `partition-region-max-size` for 2 minutes, 50 nodes | A machine was lost, so the check did not complete. The region caught up in 62. |
| `uneven`, 400 nodes | 2.02, but by our mistake the emulated delays came on top of the real ones. A repetition on 50 nodes did not start, because the previous run's nodes were still running. |
| Four runs | They never started, because their commands arrived after the start time. |

Three lessons for the next campaign:

- **Do not add or remove machines during a run.** The slow onset of the first `crash` run and the whole `max-size` run at 400 nodes coincided with such changes.
  We cannot tell whether that was the cause, so both stay in the manual.
- **One run says little.** `harsh-byzantine` ranged from 4.0 to 6.5 over three seeds, and `wide-byzantine` from 6.3 to 16.7 with one seed.
- **Run every new attack on `harsh` at full size before a freeze.** [The worst one](../decisions/consensus/quarantine.md#attacks-on-one-region) showed itself last.

## The first campaign

### Commits

| Commit | Runs |
|---|---|
| ba9d181 | `byzantine` and `harsh-byzantine` at 400 nodes, `large`, `harsh`, `harsh-crash`, `max-size`, `overload`, `boundary-listed`, `split-confirmation-large`, `adapted` on `harsh`, and `wide-byzantine` on 20 machines |
| c44b005 | `greedy`, `acceptance`, `member-failover` with HAProxy, and the promise check with 30 members |
| aa3763b | All others |

c44b005 adds a peak rate per member, a cache for look-ups, and fixes to resends and expiry markers.

### Result

The aim was to halve the wait under faults with GHOSTDAG in charge. GHOSTDAG is in charge, and crashes and delay steps cost 42% and
55% less. **With a third lying, the wait did not fall.** The simulator gave 2.3 to 2.6 s for that case. Real blocks arrive 30
to 60 ms later, and with a quorum of every honest signer, the slowest of 67 shared machines sets each certificate's time.

The mixed attack at 400 nodes went from 8.78 to 5.82 to 3.9 as rules changed ([slot-votes.md](../decisions/consensus/slot-votes.md),
[block-availability.md](../decisions/consensus/block-availability.md)). Each of those causes was invisible in the simulator, and was found by logging,
for every block and node, the times of its arrival, acceptance, vote and commit. We should have run 400 real nodes before tuning any rule.

### Other runs

| Run | Result |
|---|---|
| `steady`, 400 nodes, with a load generator that lost 18% of its CPU time | p99 1.56. The next generator, without such loss, gave 1.11 on a later build. Select the generator's machine first. |
| `byzantine`, 400 nodes, aa3763b | A machine was lost after 110 s. The p99 at the creditors was 4.11, and the history check did not complete. |
| Three runs at 400 nodes, ba9d181 | They never started: one host had another start time, and then another was lost. That cost the runs of `harsh`, `harsh-crash` and `max-size` at 400 nodes, and all repetitions. |
| `boundary-listed` and `split-confirmation-large`, aa3763b | 9.97; over 21 with refusals. |
| `burst-40k`, 50 nodes on 15 machines | Version 2 finalized 23,100/s on average, and version 1 of the same build 22,700/s. The machines limit both. |
| `partition-region` for 10 minutes, 400 nodes | Caught up in 108. The others had 1.31, and 7.27 after the heal. |
| `member-failover` through HAProxy, 50 nodes | Slowest payment 3.25, and credit 4.32; the lead-in had 5.12. |
| `harsh`, 50 nodes, earlier builds | 2.29 and 2.78. |
| `gray`, an earlier build | Worst 10 s: 5.01, with slow disks. |
| `greedy`, `acceptance`, aa3763b | Refusals; see [peak-rate.md](../decisions/submission/peak-rate.md) and [acceptance-cost.md](acceptance-cost.md). |

## Correctness

`mixed-faults-activation` with 50 members and `mixed-faults` with 40, each on 15 machines at 2,000 transfers/s, held all 22 verdicts
of the [promise check](../decisions/lab/promise-check.md). So did `mixed-faults-activation` after the last fixes, with 30 members at 1,000/s.

Of 100,200 random simulator seeds on aa3763b, 19 failed: ten stalls after a quorum's clocks had jumped, five rebroadcasts in a
version 1 epoch, two evicted votes, and two false alarms of the checker. 9,000 earlier seeds had shown none of these. Of 100,300 on
ba9d181, one failed: a node with a lagging clock resent its batches too late. All are fixed.

On 755c6a3, both promise scenarios held all 25 verdicts with 40 members at 2,000/s. So did `mixed-faults-activation` with 30 members on 8e8ae32, after the last fix; 4,000 seeds pass there.
Of 100,000 seeds on 755c6a3, seed 1051090 failed: a vote forged with a node's own key, in the instant between that key's retirement in the ledger and in the core,
started a recovery. We first made the simulator's forger wait for the core (fc65693). That hid the fault, so it is reverted, and the fault is open. It costs time, and not safety.

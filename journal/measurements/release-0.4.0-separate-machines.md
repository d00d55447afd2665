# Release 0.4.0 on 400 nodes

## Questions

One machine of 32 cores carries 40 nodes at 8,000 transfers/s, so it cannot show 100 signers, regions that receive shards, or 300 subscribers.
[The last runs](plain-members-at-scale.md) covered only a lying third. For the release we need to know, at an MTU of 1,500:

1. Do the healthy, crashed and lying cases meet 2, 3 and 4 s in three runs each, and how does release 0.3.0 do on the same machines?
2. What do 1% loss, transfers of 2 KB and 50,000 transfers/s cost?
3. Do the three failures that the brief expects only at scale appear: a wide DAG, a late heavy branch, and a long partition?
4. Does a lying third keep the 12 s with 300 ms between regions?

1,000 nodes run only if 400 meet their limits.

## Method

Commit 932e10a5 ran on 100 virtual machines of 4 cores in five regions, each with one signer and three subscribers, and the driver on another of 8 cores. There are 50 producers and 10 million accounts,
and each transfer is one HTTP request, at 8,000/s. The main phase is 40 s, not the required 3 minutes. `lindqvist-lab campaign --setup 40s --drain 13s` ran the rows in the order below.

We replaced no machine. The median one lost 2 to 8% of its CPU time to other tenants, and the worst 41 to 58% in every run. With a third crashed or lying, every remaining signer is needed, so that machine sets the pace.
The test network's tunnel also takes up to a core of each machine. The driver's scheduling lag had a p99 of at most 0.23 s.

## Runs

Times are seconds. p99 is that of the worst region in the main phase.

| Build | Scenario, seed | p50 | p99 | Lead-in | Refused | History |
|---|---|---|---|---|---|---|
| 0.4.0 | `steady`, 11 | 0.90 | 1.65 | 2.28 | 0 | Clean |
| 0.4.0 | `crash`, 11 | 1.15 | 2.64 | 3.00 | 0 | Clean |
| 0.4.0 | `byzantine`, 11 | 1.81 | 4.89 | 1.57 | 0 | Clean |
| 0.3.0 | `steady`, 11 | | Collapse: 845/s became final | | 63% | Not checked |
| 0.3.0 | `byzantine`, 11 | | Collapse: 768/s | | 62% | Not checked |
| 0.4.0 | `steady`, 12 | 0.87 | 1.57 | 1.71 | 0 | Clean |
| 0.4.0 | `crash`, 12 | 1.29 | 3.60 | 2.09 | 0 | Clean |
| 0.4.0 | `byzantine`, 12 | 2.09 | 5.05 | 1.83 | 0 | Clean |
| 0.3.0 | `crash`, 12 | | Collapse: 566/s | | 67% | Not checked |
| 0.4.0 | `steady`, 13 | 0.93 | 2.49 | 2.12 | 0 | Clean |
| 0.4.0 | `crash`, 13 | 2.09 | **A stall; the slowest accepted transfer took over 20** | 2.19 | 12% of the phase | Clean |
| 0.4.0 | `byzantine`, 13 | 1.72 | 5.97 | 2.72 | 0 | Clean |
| 0.4.0 | `late-branch`, 14 | 0.97 | 5.16; 26,673 entries reordered | 1.86 | 79, at the paused signer | Clean |
| 0.4.0 | `max-size`, 14 | 2.87 | 5.5 to 6.6, and **refusals** in one region | Refusals | 6% | Not checked |
| 0.4.0 | `partition-region` for 2 minutes, 14 | 0.85 | 1.3 to 1.4, and **refusals** in one region; all caught up in 35 | 26.9 | 0.6%, and 3% after it | Clean |
| 0.4.0 | 50,000/s in bulk for 30 s, 15 | | **23,000/s became final** | Refusals | 54% | Clean |
| 0.4.0 | `steady` with 1% loss between regions, 15 | 0.87 | 1.62 | 1.81 | 0 | Clean |
| 0.4.0 | `wide`, 15 | 2.85 | 4.74; 0.3% red blocks | 4.12 | 0 | Clean |
| 0.4.0 | `harsh-byzantine` with 1% loss, 15 | 3.53 | 10.7; worst 10 s over all regions 11.1; slowest 13.3 | 3.47 | 0 | Clean |

"Not checked" means that the check did not complete before the next run. Release 0.3.0 has half the CPU time per node that it had [on 200 machines](ordinary-packets-baseline.md), where it refused 7%.

| Over the three runs | `steady` | `byzantine` |
|---|---|---|
| Nominated views per 100 checkpoints | 0 | 0 |
| Blocks that leave a tip uncited | 4.7 to 8.3% | 57 to 59% |
| Tentative transfers reversed | 0.5 to 0.9% | 1.9 to 9.9% |
| CPU per transfer of the median node, µs | 30 to 34 | 23 to 27 |
| Peak memory, MiB | 683 to 768 | 729 to 903 |
| Bytes received per payload byte: median subscriber; worst node | 0.8 to 0.9; 2.1 to 2.3 | 0.3 to 0.4; 2.3 to 2.5 |

The subscribers' figure is below 1 because their archive pauses or lags, so it understates the lasting cost of `"all"`.

## The misses

- **The stall in the third `crash` is not traced.** It began about 5 s after the kill, nothing became final for over 10 s, and the backlog was gone 30 s after the kill. One view was nominated. We found no warning in the logs.
  Exactly a quorum was running, and six machines lost 30 to 47% of their CPU time, so a pause of one of them would explain it. So would split votes that only the nomination resolved. The reports cannot tell those apart.
- **In `max-size` and the partition, nearly all refusals were in one region,** and the worst member was member-001. Its machine lost a third to a half of its CPU time in nearly every run. It was already 27 s behind before the partition.
  A node in that state refuses its member's payments. The other regions also miss the limit of `max-size`, and shard repair cost 30 GB there.
- **50,000/s is over twice what this layout carries.** Nodes have about one core each. The excess got retryable refusals, and we did not profile the run.

## Answer

1. No case meets its limit in all three runs. Healthy networks do in two, and a crashed third in one. A lying third always misses 4 s, and keeps the 12 s. Release 0.3.0 does not carry the load on these machines.
2. A loss of 1% costs nothing measurable. Transfers of 2 KB and 50,000/s cause refusals.
3. A wide DAG makes few blocks red, but misses its limit of 4 s. A late branch meets its limit. A region that was cut off for 2 minutes caught up in 35 s, with at most 1,022 MiB per node. We did not run the full 10 minutes.
4. Its p99 does, narrowly. The slowest transfers exceed 12 s.

We therefore did not run 1,000 nodes. The open question is how much of each miss remains on machines that keep their CPU time. To trace a stall, the report needs each signer's vote times.

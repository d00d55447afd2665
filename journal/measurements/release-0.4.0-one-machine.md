# Release 0.4.0 on one machine

On real packets, 25 nodes meet most limits. They miss with 5% loss in one run of three, with UDP blocked under CUBIC, and with `max-size` on a shared disk.
**Every capacity limit that we measured is missed**, and CPU time per transfer has not fallen since release 0.3.0. Every history of the runs of 8622df1a, 08b7e46f and 6ee90e78 was checked, and none had a violation.

The machines were otherwise idle virtual machines with 32 AMD EPYC cores, one for each commit. The three commits differ in tests, in the lab's decoding of reports, and in a guard against an empty sleep.
Files were in memory (`TMPDIR=/dev/shm/...`) unless stated, so **an fsync cost nothing**. Times are seconds, and a p99 is that of the worst region. "Worst 10 s" is the highest p99 of 10 s over all regions.
The lead-in is the load before the main phase. Steal is the share of CPU time that the host withheld. Bold figures miss their limit.

## Real packets

Two cases ran at once, on cores 0 to 15 and 16 to 31. `max-size` ran alone. The rate is 8,000/s unless stated.

```sh
taskset -c 0-15 lindqvist-lab bench --json --packets --nodes 25 --accounts 100000 --submit client --link-mbit 1000 --duration 20s --seed SEED --scenario SCENARIO
```

### Three runs each, on 8622df1a

The runs have seeds 701, 702 and 703, and the second has `--congestion-control cubic`. Nothing was refused.
Release 0.3.0 (4099572) ran under the same driver with `--released-binary`, alternately with `steady`. Its first report called itself invalid, because packets or requests were late.

| Scenario and flags | p99 | Limit | p50 | p99 of the lead-in | Steal, % |
|---|---|---|---|---|---|
| `steady`, release 0.3.0 | 3.68, 6.21, 3.72 | | 2.14, 3.91, 2.25 | 5.97, 6.69, 5.04 | 1.6, 0.1, 0.6 |
| `steady` | 1.12, 1.29, 1.17 | 1.3 | 0.76, 0.78, 0.76 | 1.20, 1.26, 1.31 | 2.0, 0.1, 0.3 |
| `steady --link-mbit 200` | 1.76, 1.76, 1.84 | 2.5 | 1.21, 1.22, 1.22 | 1.84, 2.52, 1.96 | 2.0, 0.1, 0.3 |
| `crash` | 2.06, 1.67, 1.55 | 3 | 0.83, 0.85, 0.82 | 1.29, 1.43, 1.21 | 4.2, 0.2, 1.1 |
| `byzantine` | 2.78, 2.96, 3.34 | 4 | 1.02, 1.08, 1.04 | 1.23, 1.33, 1.25 | 4.2, 0.2, 1.1 |
| `harsh --loss-percent 5` | 3.06, **3.63**, 2.54 | 3.5 | 1.98, 1.92, 1.76 | 4.70, 3.21, 2.60 | 1.6, 0.1, 0.6 |
| `harsh-crash --loss-percent 5` | 2.85, 4.25, 2.82 | 5 | 1.80, 1.88, 1.81 | 2.69, 3.30, 2.67 | 0.2, 0.3, 0.4 |
| `harsh-byzantine --loss-percent 5 --rate 4000` | 5.63, 6.23, 5.67; worst 10 s 5.42, 6.02, 5.51 | 7.5 | 2.11, 2.12, 2.03 | 2.68, 3.00, 2.47 | 0.2, 0.3, 0.4 |

The limits of `crash` and `byzantine` are those for 400 nodes. The scenarios' own limits, 2 and 2.5, were missed once and three times.
At 200 Mbit/s, 2.7 to 5.2% of the blocks left a tip uncited, and on `harsh` with 5% loss 6 to 24%, against a limit of 2%.

### One or two runs each, on 6ee90e78

These are too few to show a spread. Every report was valid. The attacks are `harsh-byzantine --loss-percent 5 --rate 4000 --duration 30s --behaviors NAME`.

| Case | Seed | TCP | p99 | Limit | p99 of the lead-in | Refused | Steal, % |
|---|---|---|---|---|---|---|---|
| Attack `echoed-threshold` | 721 | BBR | 10.28; worst 10 s 10.43 | 12 | 2.65 | 0 | 1.3 |
| | 724 | CUBIC | 5.52; worst 10 s 5.81 | 12 | 2.92 | 0 | 0.2 |
| Attack `unreported-large` | 721 | BBR | 11.46; worst 10 s 11.07 | 12 | 2.40 | 0 | 1.3 |
| | 724 | CUBIC | 7.13; worst 10 s 7.35 | 12 | 2.88 | 0 | 0.3 |
| `max-size` | 721 | BBR | 2.07 | 3 | 3.82 | 0 | 0.4 |
| | 723 | CUBIC | 2.10 | 3 | 3.60 | 0 | 0.5 |
| `max-size`, all files on one disk | 725 | BBR | **7.49** | 3 | 3.73 | 0 | 0.4 |
| `link-overload --rate 7000 --link-mbit 50 --duration 30s` | 722 | BBR | 7.50 for the accepted; 2,695/s kept | 12 | 2.08 | 125,721, as `overloaded` | 0.8 |
| `first-file --rate 10 --loss-percent 1` | 722 | BBR | The file in 4.32 | 6 | 2.15 | 0 | 0.7 |
| `steady --loss-percent 1 --udp-blocked-nodes 8` | 722 | BBR | 3.18 | 6 | 4.06 | 0 | 1.2 |
| | 724 | CUBIC | **16.26** | 6 | 16.75 | 0 | 2.6 |
| `harsh --burst-percent 2` | 723 | BBR | 2.70 | 4.5 | 2.57 | 0 | 0.2 |
| `payroll` | 723 | BBR | The file in 3.42; others 1.45 | 4; 2 | 1.18 | 0 | 0.1 |
| `payroll`, release 0.3.0 | 724 | BBR | The file in 5.39; others 3.76 | | 6.53 | 0 | 2.6 |
| `uneven` | 726 | CUBIC | 1.24 | 1.8 | 2.23 | 0 | 2.0 |
| `power-loss` | 726 | BBR | Finality after 3.34 | 10 | 1.16 | See below | 1.1 |

The two attacks of seed 721 ran beside each other, first on a new machine, and came close to 12 s. We did not find out whether the seed, BBR or the machine caused that.
`uneven` reported a missed limit, and we did not record which. In `power-loss`, nodes answered 1,114 requests with `syncing` and 137 with `overloaded`, and the driver dropped 111,245 as `driver_overloaded`.
We did not measure the highest rate of links of 50 Mbit/s, so the share that `link-overload` kept is not known. It was 77% of half the offered rate.

### Earlier single runs, on 72260c49

| Case | p99 |
|---|---|
| `steady`: BBR; CUBIC; 200 Mbit/s | 1.09; 1.20; 1.72 |
| `max-size` | **5.50, with 41 refused**. The slow first access to a virtual machine's memory is the suspect. |
| `harsh`: 1% loss; 5% with CUBIC; 2% bursts | 2.53; 3.31; 2.51 |
| `harsh-crash`, 5% with CUBIC | 3.13 |
| `harsh-byzantine`, mixed: 1%; 5% with CUBIC | 6.11; 6.00 |
| `echoed-threshold`; `unreported-large` | 7.37; 6.25 |
| `link-overload` | 8.83, with 2,307/s kept, which is 66% of half the offered rate |
| `first-file` | 4.55 |
| UDP blocked: BBR; CUBIC | 3.15; **28.16** |
| With 18 to 27% steal: `crash`; `byzantine`; `payroll`'s file and the others | 1.69; 2.88; 3.73 and 1.61 |
| `greedy`, 16 nodes; `member-failover`, 16 nodes | 1.52; 3.14 |
| `late-branch`; `power-loss` | 4.43; 3.24 |

## Capacity

Commit 08b7e46f alternated with release 0.3.0 under one driver, with seeds 711, 712 and 713. The release ran with `--released-binary PATH --quota-weight 65535`.
The nodes emulated their links. A run had **6 s of lead-in and 12 s of main phase, not 2 minutes**, at the full rate from a cold start.

```sh
FLAGS="--json --accounts 300000 --duration 12s --seed SEED"
taskset -c 0-9 lindqvist-lab bench $FLAGS --nodes 8 --signers 6 --producers 5 --parties 5 --rate 25000 --network lan
taskset -c 20-31 lindqvist-lab bench $FLAGS --nodes 10 --submit single
taskset -c 0-17 lindqvist-lab bench $FLAGS --scenario throughput --cores-per-node 2 --first-core 18 --rate 90000
lindqvist-lab bench $FLAGS --scenario throughput --nodes 4 --network lan --rate 150000
```

### CPU time

Values are µs per transfer of the network, idle cost included. Nothing was refused. The release's first run had 6% steal, so the ratios omit that pair; the others had under 0.2%.
The first two commands ran at once. Beside the release ran a third cluster, a copy of the first, whose nodes were within 3% of these. That extra load can only have favored the new build.

| Node | Release 0.3.0 | Now | Ratios | Limit |
|---|---|---|---|---|
| 25,000/s: the busiest of five equal parties | 31.8, 23.7, 23.1 | 24.6, 26.1, 27.1 | **1.10, 1.17** | 0.4 |
| The three least busy of them, mean | 31.5, 23.3, 22.8 | 21.0, 21.9, 22.9 | **0.94, 1.01** | 0.4 |
| A signer that is no party | 10.4, 6.2, 6.1 | 7.0, 7.1, 7.6 | **1.15, 1.25** | 0.6 |
| A plain member with `"all"`, mean of two | 9.8, 5.5, 5.5 | 8.9, 10.1, 10.0 | **1.8, 1.8** | 0.4 |
| A plain member with `--archive share --keepers 4` | | 8.4, 9.2, 9.5 | **About 1.7** | 0.4 |
| `steady`, 10 nodes, single requests, mean node | 60.9, 51.5, 48.1 | 43.1, 45.6, 49.6 | **0.89, 1.03** | 0.65 |

The three runs with `"share"` ran at once, on 6ee90e78 and another machine, and did not alternate with the release. Their signer took 6.6 to 6.7 µs. With four keepers among eight nodes, a member keeps far more than in a large network.
Two parties cost 3 to 4 µs more than the others. They probably serve the two subscribers. We profiled neither them nor the plain members.

### Highest rate

Steal was at most 1.2%. The new build refused less in the lead-in, but **on 7 nodes it refused more in the main phase, in two pairs of three**. No rate that we tried on 7 nodes met the limit, so their highest rate is not known, and under 70,000/s in the one run at that rate.

| Nodes | Offered/s | Build | Refused in the lead-in, % | In the main phase, % | Final/s | p99 of the main phase |
|---|---|---|---|---|---|---|
| 7 of 2 cores, `wan`; limit 150,000/s | 90,000 | 0.3.0 | 22, 29, 28 | 1.9, 7.3, 2.0 | 81,000, 76,000, 80,000 | Infinite |
| | 90,000 | Now | 11, 12, 5.1 | 11, 4.0, 2.5 | 79,000, 83,000, 86,000 | Infinite |
| | 150,000 | Now, seed 711 | 20 | 44 | 95,000 | Infinite |
| | 70,000 | 6ee90e78, seed 725 | 1.3 | 0 | | 5.05 |
| 4 on 32 cores, `lan`; limit 300,000/s | 150,000 | 0.3.0 | 29, 28, 27 | 0.3, 0.4, 0.3 | 134,000, 134,000, 135,000 | 2.17, 2.31, infinite |
| | 150,000 | Now | 0.8, 0, 3.1 | 0, 0, 0.4 | 148,000, 149,000, 147,000 | 1.45, 2.64, infinite |
| | 300,000 | Now, seed 712 | 14 | 63 | 159,000 | Infinite |
| 16 on 32 cores, `wan` | 60,000 | Now, seed 713 | 7.4 | 0.3 | 58,000 | 2.13 |

The run at 300,000/s reached its timeout of 75 s after it had written its report.

## What failed, and what was not run

- The first three runs with `"share"` did not start: we had set `--keepers 2`, and genesis requires at least 4.
- We expected 70,000/s on 7 nodes to pass. It did not.
- CometBFT's harness was not kept, so there is no new comparison.
- `wide` did not run. `greedy`, `member-failover`, `late-branch` and 1% loss on `harsh` have only the earlier single runs. Blocking UDP in mid-run was not tried.

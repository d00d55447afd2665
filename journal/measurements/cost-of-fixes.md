# What the fixes after release 0.4.0 cost

`lindqvist-lab bench --scenario steady --nodes 20 --rate 8000 --duration 25s` ran three times for each build, alternately, on one machine of 32 cores with the files in memory. The host took at most 3.6% of the CPU time.

| Build | Median, s | p99 of the worst region, s | CPU per transfer at the median node, µs | Peak memory, MiB |
|---|---|---|---|---|
| 0.4.0 (b4765b99) | 0.69 to 0.70 | 1.00 to 1.01 | 44.5 to 48.0 | 479 to 482 |
| 05dc639d | 0.69 | 1.00 to 1.04 | 43.0 to 45.5 | 482 to 490 |
| 0.4.0, a second series | 0.67 to 0.68 | 0.98 to 0.99 | 39.3 to 44.2 | 472 to 482 |
| 184da967, on protocol version 5 | 0.68 to 0.69 | 0.99 to 1.01 | 39.9 to 42.0 | 479 to 494 |

The ratio of the whole machine's median CPU times is 1.006 in the first series and 0.995 in the second, both within the range of 0.4.0. No run had a violation. These runs have no faults, packet loss or real fsyncs; each bug's file states the costs in those cases.

## With faults, on real packets

`lindqvist-lab bench --scenario NAME --packets --submit bulk --nodes 10 --rate 8000 --duration 15s --accounts 100000` ran three times for each build, alternately, on the same kind of machine. The builds were 0.4.0 and 91a02549.

| Scenario | p99 of the worst region with 0.4.0, s | With the fixes | CPU per transfer at the median node with 0.4.0, µs | With the fixes |
|---|---|---|---|---|
| `steady` | 1.14, 1.02, 1.12 | 1.09, 1.01, 1.07 | 40.6 to 46.6 | 43.8 to 49.1 |
| `crash` | 1.46, 1.37, 1.29 | 1.34, 1.41, 1.36 | 41.7 to 46.1 | 43.1 to 47.7 |
| `byzantine` | 2.78, 1.78, 2.09 | 1.93, 2.59, 2.16 | 52.3 to 58.6 | 55.4 to 63.4 |
| `max-size` | 2.33, 1.83, 2.12 | 2.23, 1.76, 1.69 | 57.8 to 66.7 | 59.8 to 62.7 |

The ranges overlap in every row. The median CPU time per transfer is 6 to 9% higher in the first three scenarios, and the whole machine's is 1.009 times that of 0.4.0. No run had a violation, and no p99.9 exceeded 2.9 s.
Each build missed the limit of `byzantine`, 2.5 s, once. Each also missed a limit of `max-size` once, whose name was not recorded.

The same command then compared 0.4.0 with 9a250c65.

| Scenario | p99 of the worst region with 0.4.0, s | With the fixes | CPU per transfer at the median node with 0.4.0, µs | With the fixes |
|---|---|---|---|---|
| `steady` | 1.09, 0.98, 1.09 | 0.96, 1.12, 1.06 | 46.3, 41.5, 43.7 | 44.3, 45.0, 46.4 |
| `crash` | 1.34, 1.21, 1.42 | 1.23, 1.28, 1.32 | 45.3, 45.3, 43.8 | 46.5, 46.9, 45.2 |
| `byzantine` | 2.42, 1.73, 2.65 | 1.74, 2.19, 1.96 | 59.8, 55.1, 55.6 | 62.1, 57.8, 63.8 |
| `max-size` | 1.99, 1.84, 1.87 | 2.85, 1.67, 1.91 | 63.9, 59.4, 58.5 | 61.0, 57.8, 61.9 |

The ranges overlap in every row. The median CPU time per transfer is 3% higher, and 12% under `byzantine`; the whole machine's is 1.03 times that of 0.4.0. No transfer was refused or took over 3.1 s, and no run had a violation.
With the fixes, one run of `max-size` missed the limit of 2.5 s. Release 0.4.0 missed it once under `byzantine`, and the limit on uncited tips once under `max-size`.

The last series compared 0.4.0 with 3048cf92. Release 0.5.0 differs from that only in a header of the searches for equal payments.

| Scenario | p99 of the worst region with 0.4.0, s | With the fixes | CPU per transfer at the median node with 0.4.0, µs | With the fixes |
|---|---|---|---|---|
| `steady` | 1.02, 1.07, 1.01 | 1.08, 1.09, 1.10 | 48.0, 44.7, 43.6 | 45.9, 42.7, 45.4 |
| `crash` | 1.36, 1.22, 1.41 | 1.33, 2.84, 1.22 | 40.3, 41.8, 43.5 | 42.4, 42.4, 43.5 |
| `byzantine` | 2.32, 1.88, 2.94 | 2.52, 1.60, 2.41 | 59.6, 54.9, 59.6 | 61.2, 56.7, 56.9 |
| `max-size` | 1.98, 1.64, 1.96 | 1.79, 2.26, 2.03 | 62.5, 56.8, 58.3 | 60.8, 56.9, 57.7 |

Under `steady` the p99 is 0.07 s higher at the median, outside the range of 0.4.0 in this series but not in the two before. One run of `crash` with the fixes took 2.84 s and missed its limit of 2 s; that was not traced.
Each build missed the limit of `byzantine` once, and 0.4.0 another of `max-size`. The median CPU time per transfer is between 4% lower and 2% higher, and the whole machine's is 0.99 times that of 0.4.0. No p99.9 exceeded 3.1 s, and no run had a violation.

## Harder cases, on real packets

Each ran three times for 0.4.0 and for 144c8ea8, alternately, with `--packets --submit bulk --accounts 100000`. The figures are those of all transfers, in the order of the runs. No run had a violation.
In the first run of 0.4.0, the host withheld about five times as much CPU time as in the others.

| Case | Build | p99, s | Slowest, s | Refused |
|---|---|---|---|---|
| `max-size` at 8,000/s from the start, 10 nodes on `harsh` with 1% loss, three killed after 8 s, for 25 s | 0.4.0 | Refusals, 4.09, 5.02 | Refusals, 5.67, 5.77 | 13,591, 0, 0 |
| | With the fixes | 6.44, 4.43, 3.86 | 7.88, 7.01, 5.17 | 0, 0, 0 |
| `steady` at 8,000/s, 10 nodes, of which one signer has 45 Mbit/s from 6 s on, for 25 s | 0.4.0 | 15.0, 15.9, 16.6 | 17.0, 17.3, 20.3 | 0, 0, 0 |
| | With the fixes | Refusals, refusals, 26.4 | Refusals | 2,434, 2,454, 1,868 |
| `crash` at 1,000/s, 100 signers, for 15 s after the kill | 0.4.0 | 27.6, 1.79, 1.38 | 33.1, 2.27, 1.87 | 0, 0, 0 |
| | With the fixes | 1.67, 1.43, 3.60 | 2.16, 2.00, 5.38 | 0, 0, 0 |

**The slow signer is worse off than with 0.4.0.** Its link has a quarter of the advised rate, and both builds miss the 12 s. Now about 1% of all transfers are refused too, mostly as `syncing`. Which fix causes that was not traced.

The starved first run shows `slow-under-faults-at-scale` on 0.4.0. No run with the fixes was starved, so they say nothing about it.

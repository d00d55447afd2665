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

# What the fixes after release 0.4.0 cost

`lindqvist-lab bench --scenario steady --nodes 20 --rate 8000 --duration 25s` ran three times for each build, alternately, on one machine of 32 cores with the files in memory. The host took at most 3.6% of the CPU time.

| Build | Median, s | p99 of the worst region, s | CPU per transfer at the median node, µs | Peak memory, MiB |
|---|---|---|---|---|
| 0.4.0 (b4765b99) | 0.69 to 0.70 | 1.00 to 1.01 | 44.5 to 48.0 | 479 to 482 |
| 05dc639d | 0.69 | 1.00 to 1.04 | 43.0 to 45.5 | 482 to 490 |
| 0.4.0, a second series | 0.67 to 0.68 | 0.98 to 0.99 | 39.3 to 44.2 | 472 to 482 |
| 184da967, on protocol version 5 | 0.68 to 0.69 | 0.99 to 1.01 | 39.9 to 42.0 | 479 to 494 |

The ratio of the whole machine's median CPU times is 1.006 in the first series and 0.995 in the second, both within the range of 0.4.0. No run had a violation. These runs have no faults, packet loss or real fsyncs; each bug's file states the costs in those cases.

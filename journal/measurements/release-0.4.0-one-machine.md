# Release 0.4.0 on one machine

## Real packets: commit 8622df1a, 32-core AMD EPYC VM, TWO cases at once on 16 cores each (taskset), files in /dev/shm (fsync is free)
`bench --packets --nodes 25 --accounts 100000 --submit client --link-mbit 1000 --duration 20s`, 8,000/s. Columns: seed 701 BBR; 702 CUBIC; 703 BBR. p99 of the worst region, s.
Nothing refused, no history violation in all 24. All reports valid except 0.3.0's first. Steal at most 2.0%, except 4.2% in the first crash and byzantine.
| Case | Main phase | p50 | Lead-in p99 | Limit |
|---|---|---|---|---|
| steady, 0.3.0's nodes (alternated) | 3.68 (invalid: CPU-late); 6.21; 3.72 | 2.14; 3.91; 2.25 | 5.97; 6.69; 5.04 | |
| steady | 1.12; 1.29; 1.17 | 0.76; 0.78; 0.76 | 1.20; 1.26; 1.31 | 1.3 |
| steady 200 Mbit/s | 1.76; 1.76; 1.84 | 1.21; 1.22; 1.22 | 1.84; 2.52; 1.96 | 2.5 |
| crash | 2.06; 1.67; 1.55 | 0.83; 0.85; 0.82 | 1.29; 1.43; 1.21 | 3 (at 400 nodes; scenario's 2.0 missed once) |
| byzantine | 2.78; 2.96; 3.34 | 1.02; 1.08; 1.04 | 1.23; 1.33; 1.25 | 4 (at 400 nodes; scenario's 2.5 missed thrice) |
| harsh 5% loss | 3.06; **3.63 MISS**; 2.54 | 1.98; 1.92; 1.76 | **4.70**; 3.21; 2.60 | 3.5 |
| harsh-crash 5% | 2.85; 4.25; 2.82 | 1.80; 1.88; 1.81 | 2.69; 3.30; 2.67 | 5 |
| harsh-byzantine mixed 5%, 4,000/s | 5.63; 6.23; 5.67; worst 10 s (all regions together) 5.42; 6.02; 5.51 | 2.11; 2.12; 2.03 | 2.68; 3.00; 2.47 | 7.5 |

## Capacity: 08b7e46f against 0.3.0's nodes (`--released-binary`, `--quota-weight 65535`) under one driver, alternating, seeds 711 to 713, /dev/shm, emulated links (no --packets), 6 s lead-in + 12 s (NOT 2 minutes), cold start. No violation. EVERY CAPACITY LIMIT MEASURED IS MISSED.
The first 0.3.0 run of the CPU rows had 6% steal (inflated: ignore that pair); all else at most 1.2%. CPU rows ran beside one (new) or two (old) other clusters on separate cores, which favors the new build. µs include idle cost.
| Case | 0.3.0 | Now | Ratio (pairs 2, 3) | Limit |
|---|---|---|---|---|
| 25,000/s, 8 nodes, lan: busiest member, µs | 31.8; 23.7; 23.1 | 24.6; 26.1; 27.1 | 1.10; 1.17 | 0.4 |
| (the three of five parties that do not serve a subscriber, presumably) | 31.5; 23.4; 22.9 | 21.0; 21.9; 22.9 | 0.93; 1.00 | |
| signer, no party | 10.4; 6.2; 6.1 | 7.0; 7.1; 7.6 | 1.15; 1.25 | 0.6 |
| plain member "all" (mean of 2) | 9.8; 5.5; 5.45 | 8.85; 10.1; 10.0 | **1.84; 1.83** (few signers, so no shards? not traced) | 0.4 |
| steady, 10 nodes, single requests, mean node | 60.9; 51.5; 48.1 | 43.1; 45.6; 49.6 | 0.89; 1.03 | 0.65 |
| 7 nodes of 2 cores, wan, 90,000/s: % refused (lead-in; main) | 22, 1.9; 29, 7.3; 28, 2.0 | 11, 11.2; 12, 4.0; 5.1, 2.5 | final/s 81k, 76k, 80k against 79k, 83k, 86k | 150,000/s |
| the same, 150,000/s, once | | 36% refused, 95,000/s final | | |
| 4 nodes, 32 cores, lan, 150,000/s: % refused, whole run | 9.9; 9.6; 9.0 | 0.26; 0 (p99 2.64); 1.3 | | 300,000/s |
| the same, 300,000/s, once | | 47% refused, 159,000/s final | | |
| 16 nodes, wan, 60,000/s, once | | 2.6% refused (7.4% lead-in, 0.3% main), main p99 2.13 | no CometBFT run | 7 times |

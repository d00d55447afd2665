# Comparison with CometBFT and with the baseline commit

The [last section](#after-the-capacity-work) has the current result: 3.3 times at 16 nodes. The sections before it
measure older commits, at first against CometBFT's flooding mempool.

## Problem

The targets are three times the sustained rate of a fairly tuned CometBFT at 16 and at 50 nodes, and at most half its p99
with a third crashed. Published figures come from other hardware and networks, so both systems ran on one machine within
35 minutes, one run at a time. Measured: Lindqvist 33b3687, its baseline 8055a27, and unmodified CometBFT v0.40.0 (0880b4d).

## Result

| Figure | CometBFT | Lindqvist | Ratio | Target | Verdict |
|---|---|---|---|---|---|
| Sustained rate, 16 nodes | 5,500/s; 7,000/s failed | 32,000/s; 40,000/s failed | 5.8; 4.6 against its failed rate | 3 | met |
| The same without its mempool gossip | none sustained; at most 10,110/s committed | 32,000/s | 3.2 | 3 | met, narrowly |
| Sustained rate, 50 nodes | 2,000/s, borderline; 2,500/s failed | 9,000/s; no higher rate tried | 4.5; 3.6 against its failed rate | 3 | met |
| p99, a third crashed, 16 nodes | 3.86 s | 1.55 s | 0.40 | 0.5 | met |
| p99, a third crashed, 50 nodes | 7.74 s | 1.54 s | 0.20 | 0.5 | met |
| CPU per transfer on `lan` at 8,000/s | | 49 to 60 µs | | limit 40, goal 20 | **missed** |

## Method

All nodes, the load generator and the delay emulation were pinned to the same 16 of a virtual machine's 32 AMD EPYC cores,
with one disk. **The machine was not idle.** Unrelated jobs used 4 to 16 of the other cores and the same disk; the tables
give the one-minute load average at each start, which includes the previous run. On the same machine CometBFT had earlier
sustained 6,000/s at 16 nodes with 130 µs per transaction, against 149 µs here. The rates describe this CPU budget, not
either protocol on dedicated machines. Each row is one run on a new network, and every measurement run is listed.

Node i is in region i mod 5, with the `wan` round trips of [the devnet](../../docs/development.md#devnets) and no loss. A userspace TCP proxy
gave each CometBFT link the same delay. Load is open loop, 500 B on average, batched per node every 10 ms. Latency runs from
the scheduled submission until the receiving node has committed. A rate is sustained if at least 97% of it becomes final in a
60 s window and nothing is refused or lost.

| | Lindqvist | CometBFT with its kvstore application |
|---|---|---|
| Work | Checks batch signatures, balances and duplicate IDs, encrypts memos, syncs to disk | No transaction signature or balance; duplicates only by the mempool cache; application state in memory; blocks and consensus log on disk |
| Submission | Durable outbox; answers and event streams go to the driver | Memory only; no outcome is sent, and commit times come from the log |
| Senders | Zipf, the largest with 20% | Even over the surviving nodes |
| Before the window | 15 s, or 17 s before a crash | 4 s, unless stated |
| Verification | The history checker; no run had a violation | Every transaction looked up in the blocks; no run had a duplicate |

Lindqvist ran `lindqvist-lab bench --scenario burst --submit bulk --duration 60s --accounts 1000000` with `--nodes` and `--rate`.
All runs have 1 million accounts instead of 10 million, to shorten the start. About 1.2% of the offered requests are retries or
conflicts, which add no ledger entry.

CometBFT's tuning: a commit timeout of 100 ms, a mempool of 200,000 without recheck, a cache of a million, 500 MiB/s per link,
64 KiB packets, a gossip sleep of 10 ms (25 ms at 50 nodes), 8 MiB blocks, no indexer, no stored responses, GOGC 200 and 4
threads (2 at 50 nodes). Each node had four peers, at ring offsets 1 and 4, or 1 and 7, because mempool flooding had collapsed
a full mesh in earlier trials. Its libp2p transport and application-side mempool were not tried.

## Sustained rate

| System | Nodes | Offered/s | Final/s | p50 s | p99 s | CPU µs per transfer and node | Load average | Sustained |
|---|---|---|---|---|---|---|---|---|
| CometBFT | 16 | 5,500 | 5,483 | 1.70 | 2.91 | 149 | 87 | yes |
| CometBFT | 16 | 7,000 | 4,972 | 14.2 | unbounded | 182 | 70 | no: 7.5% uncommitted 10 s after the load |
| Lindqvist | 16 | 32,000 | about 31,700 | 0.99 | 1.43 | 17 | 67 | yes |
| Lindqvist | 16 | 40,000 | about 39,600 | 1.43 | 8.51 | 17 | 7 | no: 2,988 refused as `overloaded` |
| CometBFT | 50 | 1,500 | 1,479 | 3.61 | 5.13 | 179 | 102 | yes |
| CometBFT | 50 | 2,000 | 1,930 | 4.11 | 5.96 | 141 | 101 | borderline: 96.5%, one RPC failed; counted as yes, since p50 was flat and one block is 3% of the window |
| CometBFT | 50 | 2,500 | 1,695 | 16.6 | unbounded | 170 | 68 | no: 24% uncommitted 10 s after the load |
| Lindqvist | 50 | 9,000 | about 8,900 | 1.15 | 1.75 | 31 | 58 | yes |

Lindqvist's final rate counts the window's transfers that became final, including those of its last second that did so just
after it. Both failing CometBFT runs saturated the cores, and each had 4 submissions fail.

Lindqvist's maxima were not found. A run had a disk budget of 25 GB, and every node stores about 650 B per transfer: the
32,000/s run wrote 24 GB, the 9,000/s run 21 GB, and the 40,000/s run exceeded the budget with 29 GB. At 32,000/s about 9 cores
were busy, and at 50 nodes 13. At 40,000/s the rate held until about 60 s into the run and then fell to 28,000/s for 10 s,
with 13 to 15 cores busy. That run was not profiled and overlapped a four-node check of the CometBFT harness, so the cause is
unknown. Ten-second profiles of one node show no dominant function:

| Share of CPU, overlapping | System calls | Execution | Account lookup | Peer frames | HTTP handlers |
|---|---|---|---|---|---|
| 16 nodes, 32,000/s | 19% | 15% | 8% | 11% | 19% |
| 50 nodes, 9,000/s | 19% | 14% | 12% | 25% | 6% |

### CometBFT without mempool gossip

Flooding is most of CometBFT's CPU cost, so we also turned it off, with a commit timeout of 10 ms. A transaction then waits
until the node that received it proposes, which takes up to a whole rotation.

| Nodes | Offered/s | Warm-up s | Final/s | p50 s | p99 s | CPU µs | Load average | Outcome |
|---|---|---|---|---|---|---|---|---|
| 16 | 12,000 | 20 | 10,110 | 17.1 | unbounded | 61 | 42 | not sustained: 10% uncommitted 15 s after the load |
| 16 | 10,700 | 30 | 8,391 | 23.0 | unbounded | 80 | 83 | not sustained: 2.7% uncommitted 28 s after the load |
| 50 | 3,000 | 65 | 2,175 | unbounded | unbounded | 98 | 66 | not sustained: 46% uncommitted 5 s after the load |

Only 10 to 11 cores were busy. Lower rates were not tried; about 8,000/s at 16 nodes may be sustainable, with a p50 above 10 s.
At 50 nodes a rotation took about 100 s, longer than the warm-up, so that row may understate the steady rate.

## A third crashed

Five of 16 or 16 of 50 nodes, spread over the regions, got SIGKILL under load. The window runs from 3 s before the kill to 40 s
after it (`--scenario crash --submit bulk --duration 40s`).

With default timeouts and four peers, an earlier trial gave CometBFT a p99 of 6.7 s at 16 nodes. Here it was retuned for
crashes: timeouts of 700 ms to propose (1.2 s at 50 nodes), 300 ms to prevote, 100 ms to precommit and 10 ms to commit, growing by
200 ms (propose) or 50 ms per round. Sixteen nodes had a full mesh with mempool gossip limited to 4 persistent and 4 other
peers; 50 nodes had eight peers each. Only this one setting was tried per size. Its p99 should depend on how many crashed proposers
are consecutive, which the random keys decide, so one run is weak evidence.

| System | Nodes | Offered/s | p50 s | p99 s | p99 of the worst region, s | Load average |
|---|---|---|---|---|---|---|
| CometBFT | 16 | 2,000 | 1.20 | 3.86 | 3.95 | 91 |
| Lindqvist | 16 | 2,000 | 1.01 | 1.55 | 1.58 | 125 |
| CometBFT | 50 | 1,000 | 2.72 | 7.74 | 7.80 | 128 |
| Lindqvist | 50 | 1,000 | 1.07 | 1.54 | 1.58 | 25 |

Everything became final, except one CometBFT submission at 50 nodes whose RPC connection was reset.

## Against the baseline commit

Scenario `steady`, 16 nodes, 8,000/s, 30 s, one POST per transfer, alternately, each commit with its own driver. The baseline
used `--broadcast-mode tree` and has no lead-in. For 33b3687, latency is that of the main phase, while CPU covers the whole
run, including the 15 s lead-in at a lower rate.

| Network | Figure | 33b3687 | 8055a27 |
|---|---|---|---|
| `wan` | p50, s | 0.908, 0.903, 0.905 | 0.906, 0.906, 0.908 |
| `wan` | p99, s | 1.170, 1.184, 1.173 | 1.198, 1.201, 1.188 |
| `wan` | CPU per transfer, mean node, µs | 55.9, 60.4, 59.7 | 64.6, 59.6, 63.3 |
| `wan` | Load average | 109, 91, 158 | 79, 66, 32 |
| `lan` | CPU per transfer, mean node, µs | 48.9, 49.0, 59.5 | 57.0, 64.5, 64.0 |
| `lan` | The same with `--submit bulk` | 43.1 | |
| `lan` | Load average | 62, 133, 51; bulk 53 | 104, 63, 56 |

Latency is unchanged at this size, and CPU on `lan` is about 15% lower, with overlapping ranges. **Every `lan` run missed the limit
of 40 µs**, with bulk submission too. A node used about 0.35 cores here and 0.5 cores at 32,000/s on `wan` (17 µs per transfer), which
suggests that most of the cost at 8,000/s is per block, vote and message rather than per transfer. The `lan` runs were not
profiled, and the share due to the machine's other load is unknown.

## Against the application-side mempool

The comparison above left out CometBFT's cheapest mempool. With it, the limit at 16 nodes is 7 times and the goal 10.
**The result is 2.5 times, a miss:** 42,000/s against 16,500/s. With a third crashed, the ratios of the p99 were 0.31 and 0.48.

Lindqvist aa3763b in protocol version 2 and unmodified CometBFT v0.40.1 ran alternately within 20 minutes. Nodes, driver and delay
emulation shared the same 16 cores, with `GOMAXPROCS=4`. Both kept their files in memory, so an fsync cost nothing. Other jobs used
about 10 of the machine's cores, not always outside those 16. A rate is sustained if the overall p99 of a 30 s window is within 3 s.
The warm-up was 15 s for Lindqvist and 10 s for CometBFT. The differences in work are those of the method above.

CometBFT ran in one process with a FIFO mempool that checks only an ID for duplicates. It had Pebble, 32 MiB blocks, a commit timeout of
10 ms, a gossip sleep of 3 ms, a reap interval of 100 ms, GOGC 400, and the links and four peers from above. Lindqvist ran
`lindqvist-lab bench --scenario throughput --nodes 16 --duration 30s --accounts 1000000 --submit bulk`, with no violation.

| System, in the order run | Offered/s | p50 s | p99 s | CPU µs per transfer and node | Load average | Sustained |
|---|---|---|---|---|---|---|
| CometBFT | 14,000 | 1.64 | 2.37 | 53 | 140 | yes |
| Lindqvist, `GOMAXPROCS=16` | 55,000 | 1.75 | infinite | 16.4 | 79 | no: 8% refused; 51,000/s became final |
| Lindqvist | 46,000 | 1.53 | 3.83 | 16.3 | 85 | no, although all became final |
| CometBFT | 17,000 | 2.89 | 4.19 | 49 | 76 | no, although all became final |
| Lindqvist | 42,000 | 1.13 | 2.73 | 16.0 | 98 | yes; the worst region had 3.13 |
| CometBFT | 15,500 | 1.69 | 2.42 | 49 | 72 | yes; one RPC with 9 transactions failed |
| Lindqvist b78768c | 46,000 | 1.32 | 3.37 | 14.8 | 24 | no, although all became final |
| CometBFT | 16,500 | 1.64 | 2.40 | 46 | 51 | yes |

CometBFT's last run had headroom and its failure came at a higher load, so 2.5 may be too high. The ratio of CPU per transfer, 2.9, is
the steadier figure. Both systems failed once their nodes used 10 to 14 of the 16 cores. Seven times would need about 6.5 µs per transfer
including the API, which is what a [node that is no party](node-cost.md) spends without it.

Trials of 7 s chose CometBFT's settings. They are noisy, and only the mesh's higher CPU cost is clear.

| Peers, transaction relay, gossip sleep | 14,000/s on 24 cores: p99 s; µs | 12,000/s on 16 cores: p99 s; µs |
|---|---|---|
| Four, flooding, 3 ms | 1.90; 62 | 2.15; 61 |
| Four, flooding, 10 ms | 3.82; 64 | 3.17; 55 |
| The same, reaping every 150 ms instead of 50 | | 2.21; 55 |
| Four, flooding, 30 ms | | 4.14; 55 |
| Four, two hops, 10 ms | 2.95; 54 | |
| Full mesh, from the origin only, 10 ms | 4.08; 104 | |
| The same, 50 ms | unbounded; 77 | |
| The same, 100 ms | 2.63; 73 | 3.66; 82 |

At 3,000/s the mesh had the lowest p99: 1.31 s, against 1.70 with four peers, 2.90 with two hops and 5.46 with one. The crash runs
therefore used it, with the short timeouts from above. Five nodes, one per region, were killed at 2,000/s, and 30 s followed.

| System | p50 s | p99 s | Load average |
|---|---|---|---|
| CometBFT | 1.17, 1.08 | 3.70, 2.40 | 43, 24 |
| Lindqvist | 0.68, 0.68 | 1.16, 1.15 | 38, 30 |

## After the capacity work

The same method, with commit 74273f6, within eight minutes on an otherwise idle machine. **The result is 3.3 times, still a miss.** The ratio of CPU per transfer is 3.4 to 3.7.

| System, in the order run | Offered/s | p50 s | p99 s | CPU µs per transfer and node | Sustained |
|---|---|---|---|---|---|
| CometBFT | 21,000 | 1.98 | 2.93 | 37 | yes |
| Lindqvist | 70,000 | 1.00 | 1.94 | 10.1 | yes; the warm-up refused 120,000 while blocks grew |
| CometBFT | 24,000 | 3.19 | 4.91 | 34 | no, although all became final |

No higher rate was tried for Lindqvist, whose nodes used 11.3 of the 16 cores. An earlier commit, with admission by queue delay, sustained 65,000/s and refused 0.2% of 70,000/s and 0.9% of 75,000/s.
Seven times would need about 5.5 µs per transfer, which is less than a node that is no party spends ([capacity](capacity.md)).

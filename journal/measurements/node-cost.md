# The cost of a node that is no party

## Problem

Every node receives, verifies, executes and stores every transfer. Release 0.1.0 spent 12 µs on each at 40,000/s and 28 µs
in `steady` with 400 nodes. The limits are 8 and 20 µs, which are ratios of 0.67 and 0.71.

## Method

Four members produce, sign and send, with 10 million accounts, on `lan`. Four to ten further members of the same region have no
role and no transfer. They run different builds side by side, on the same four cores, in protocol version 1. CPU time is
from `/proc`, over 10 s. Other work kept the machine at a load average of 20 to 340, but equal nodes of one run agreed within
4%. At 8,000/s the senders' batches were cut to 6 operations, which gives the 1,300 signatures per second of 400 members.
That run lacks their 130 connections and their certificates of 67 signatures.

## Results

µs per transfer. Each value is one run, and the mean of two nodes where a build ran twice.

| Build | 40,000/s | 8,000/s, small batches |
|---|---|---|
| Release 0.1.0 | 9.55, 9.05, 9.41, 9.56 | 19.5, 19.1, 19.9 |
| Before this work | -, -, -, 9.79 | 19.9, 20.7, 19.8 |
| Windowed prefetch | 7.90, -, -, 7.42 | 16.7, 18.2, 18.3 |
| And fewer system calls in the logs | 7.72, -, -, - | 17.3, 17.4, 17.3 |
| All changes | -, 7.24, 7.21, 7.26 | 16.2, 17.4, 17.2 |
| Ratio of the last build to the release | 0.81, 0.80, 0.77, 0.76 | 0.83, 0.91, 0.86 |

**Both ratios miss their limits**, although the measured machine meets 8 µs. A [full duplicate window](../decisions/storage/duplicate-index.md#a-limit-on-the-filters)
adds 2.9 µs. One run in version 2 gave 6.6 µs at 40,000/s.

- **Windowed prefetch.** The release prefetched a whole block's accounts, and still spent 1.13 µs in `findRecord`: the lines
  were gone by their use. Now the names, overlay buckets, accounts, memtable slots and filter blocks of 32 operations load
  together, across batches and blocks. Changed accounts' names are copied side by side, so a commit does not return to the block bodies.
- **Fewer system calls.** Every accepted block used to start an fsync. Now a backlog below 2 MiB shares that of the next vote
  or commit, which is the first that needs it. A small record is one write instead of two. The gain is about 2%, within the noise.
- **Not measured alone**, and aimed at busy members: reading the active log segment without opening it (0.28 µs of 17 in a
  profile at 90,000/s), and receive buffers that grow toward the frame's size, which discard at most a third of it instead of four thirds.

## What is left at 40,000/s

From `perf`, which itself adds 1 µs, mostly to context switches.

| Stage | Before | After | Roofline |
|---|---|---|---|
| Accounts, overlays and IDs | 3.9 | 1.7 | 1.0 |
| TLS and sockets, receiving and relaying | 1.5 | 1.5 | 1.05 |
| Decoding and operation hash | 0.8 | 0.9 | 0.74 |
| Shard hash and reconstruction | 0.6 | 0.6 | 0.4 |
| Merkle log | 0.4 | 0.4 | 0.32 |
| Block and chain logs | 0.7 | 0.8 | 0.64 |
| Signatures | 0.3 | 0.35 | |
| Scheduler and collector | 1.0 | 1.0 | |

Only the first row was far from its roofline. Most of the others are proportional to bytes, so the next large step is to move
fewer: ordering a memo's commitment instead of the memo, or fewer redundant shards.

## Rejected

| Option | Result |
|---|---|
| A timer slack of 0.25 to 1 ms, so that the runtime's monitor thread wakes less | `perf` charged that thread 10% at 8,000/s and 20% of a signer at 10/s. We believed it, but part was `perf`'s own cost per context switch. Without `perf`: 17.1 to 16.8 µs, and 0.075 to 0.070 cores. It would need the process to execute itself again. |
| Huge pages for accounts and memtables | 17.1 to 16.9 µs. |
| `O_DIRECT` for the block log | 0.35 to 0.12 µs in a C benchmark. Records would need alignment, and backups another path. |
| `GOMAXPROCS=1` | 7% less at 8,000/s and 15% at 10/s, but no second core for a burst. |
| Members without a role skip notarizations | Not built: 0.75 µs at 8,000/s, by calculation. `final` would still rest on a verified finalization, but any peer could then steer the node's anchor, and with it `tentative` and the blocks that it accepts. |
| Members without a role skip batch signatures | Not built: 3.5 µs. A quorum of signers could then forge a payment without any member noticing. |

## An idle signer

With 40 signers in version 2, which skips idle rounds, a signer used 0.035 and 0.041 cores in two runs. Its directory grew by 0.44 and
0.52 GB per day, of which 40% was the vote log. Half of the CPU is wakeups, for heartbeats and four timers of 100 ms. Certificates and
heartbeats grow with the signers, and 100 were not measured.

## Every cost at commit aa3763b

Three runs each, beside release 0.1.0 or alternating with it, pinned with `taskset`. Other jobs shared the cores, above all in the
first two rows, so trust the ratios more than the values. The limits' ratios follow from the release's figures on another machine.

| Cost | Release 0.1.0 | Now | Ratio | Limit; as a ratio | Load average |
|---|---|---|---|---|---|
| No party at 40,000/s, µs | 9.85, 8.59, 7.59 | 7.82, 7.24, 5.96 | 0.79, 0.84, 0.79 | 8; 0.67 | 67 to 117 |
| The same with a full duplicate window | | 10.74, 9.36, 8.44 | | | |
| Own transfer, Go client, µs | 283, 199, 218 | 59, 52, 52 | 0.21, 0.26, 0.24 | 60; 0.16 | 110 to 201 |
| Own transfer, HTTP/2, µs | 352, 282, 271 | 246, 229, 212 | 0.70, 0.81, 0.78 | 250; 0.66 | |
| Own transfer, HTTP/1.1, µs | 273, 189, 204 | 277, 258, 241 | 1.01, 1.37, 1.18 | 250; 0.66 | |
| Thousand events/s on one stream | 103, 90, 101 | 98, 91, 109 | 0.95, 1.01, 1.09 | 100 | |
| Idle signer of 100, cores | 0.091, 0.078, 0.081 | 0.054, 0.048, 0.048 | 0.59, 0.62, 0.59 | 0.05; 0.59 | 110 to 207 |
| Its directory's growth, GB per day | 9.15, 9.02, 9.14 | 1.68, 1.74, 1.72 | 0.18, 0.19, 0.19 | 0.5 | |
| GHOSTDAG, blocks per CPU second | 11,164, 12,361, 9,500 | 10,951, 11,872, 9,792 | 0.98, 0.96, 1.03 | 10,000; 0.83 | 68 to 98 |
| Peak MiB, no party, full window | | 1,230, 1,226, 1,225 | | 2,048 | 67 to 117 |
| Peak MiB, full window and full outbox | | 2,211; 2,211 on b78768c | | 2,048 | 43, 24 |

**As ratios, only GHOSTDAG clearly meets its CPU limit.** HTTP/1.1 costs more than in the release, and events are no faster.

- **Own transfers and events** are `BenchmarkAPICost` in `internal/lab/faulttest`.
- **The idle signer** is the mean of 100 over 20 s. The directory includes the vote log, and 20 s show no pruning.
- **GHOSTDAG** first seemed to have fallen to 0.58 to 0.80 of the release. Test binaries enable the core's assertions, which the benchmark now
  turns off. Two short runs still gave 0.78 and 0.69, and four of 100,000 blocks gave 0.59 to 1.18, as the cores' speed drifted. For the
  table, both builds inserted 100,000 blocks at the same time on one core.
- **Memory.** The window is synthetic. A waiting bulk request now releases its copy of the operations, 82 MB of a live heap of 997 MB.
  Earlier runs peaked at 2.2 to 2.7 GiB; the change was not measured alone. The outbox record and the signed batch still hold one copy
  each. Sharing them would change an operation that API goroutines are reading.

Scenario `throughput`, with 7 nodes of 2 cores, ran for 30 s instead of 2 minutes, with the files in memory, on b78768c. **It misses the
limit of 90,000/s.** At 70,000/s, 3% were refused and 67,000/s became final. At 55,000/s none were refused, and the p99 was 2.92 s overall
and 3.18 s in the worst region. The busiest node used 1.3 and 1.2 cores, at load averages of 47 and 36, so mean CPU use was not the bound.

### A slow drain after a split

The memory runs showed a fault. The command is
`lindqvist-lab bench --scenario partition-split-no-refusal --nodes 5 --rate 16000 --duration 80s --recovery 30s`. Finality resumed about
2 s after the heal. But about 90 s later the outboxes still held 738,000, 833,000 and, without the synthetic window, 768,000 operations.
They drained at about 2,000/s with CPU to spare. More than 500 accepted blocks were still not final, and their number fell by 1.3 to 1.7 per second.
Routers resend such blocks' batches slowly, since they expect the branch to be merged soon. The producers' merge quota is the
suspect; no experiment confirmed it. The runs were stopped before the history check.

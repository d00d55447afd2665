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

**Both ratios miss their limits**, although this machine meets 8 µs. A [full duplicate window](duplicate-index.md#a-limit-on-the-filters)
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

# A node that is short of CPU

**Status:** Partly replaced by [the admission window](admission-window.md). The permits, the early refusal and the longer waits are in force. The queue delay no longer decides an overload.

[A window on unfinalized work](admission-window.md) has since replaced the queue delay as the cause of refusals, and [shards need no permit](../../measurements/fixed-costs.md#what-consensus-waited-for).

## Problem

On 50 machines with about 0.55 cores per node, the largest sender of `burst-40k` fell 25 s behind. Its core loop had 10% of the process's
CPU, and 140 goroutines waited for it: Go gives every runnable goroutine the same share. The node then requested blocks that were in its own
queues (3.8 bytes received per payload byte), and decoded and encrypted requests only to refuse them. `max-size` and `wide-byzantine` refused
0.03% and 0.5% of a sustainable load.

## What was built

- **One permit per core for bulk work** (`platform/cpuscheduler`), less one while the core runs. A fixed bound of one less would idle half
  of a two-core node. Peers and clients share by time, two to one, since a strict priority would let one Byzantine peer starve the API.
- **A bulk request is refused before it is decoded.** A repeat then gets 429 instead of its state.
- **Requests, polls and round deadlines wait longer** as the node's own queue delay grows.
- **The required peak is refused only for a persistent delay.** In `wide-byzantine` no accepted transfer took over 11.2 s, so the rule for a
  checkpoint older than 12 s was unlikely to be the cause. One long merge is the probable one. Neither scenario was measured again.

## Measured

    lindqvist-lab bench --scenario overload --nodes 7 --rate RATE --duration 20s --accounts 200000 --protocol-version 2

The nodes and the driver shared the cores with other work (load average 40 to 85 on 32 cores), so only large differences count.

| Cores, step | Variant | Accepted in the step | p50, s | p99, s |
|---|---|---|---|---|
| 4, 90,000/s | Before (also 46,000 refusals as `syncing`) | 498,000 | 15.6 | 37.0 |
| | The scheduler, the refusal before decoding, postponed requests | 476,000 | 7.4 | 18.5 |
| 8, 70,000/s | Before | 675,000 | 4.4 | 11.1 |
| | Everything, three runs | 864,000 to 887,000 | 4.4 to 4.8 | 10.8 to 12.2 |
| 8, 32,000/s (`burst-40k`) | Before | all | 0.95 | 2.4 |
| | Everything, while tests ran on other cores | all but 323 | 1.6 | 4.1 |

**The limit of 6 s is missed here,** and the last pair may be a regression. Both builds at once on the same cores, at 17,000/s each, gave
the opposite order (6.0 s before, 1.7 s after), but only for the 10 s until the disk was full.

At 70,000/s the median batch takes 0.7 s to leave, 0.5 s to enter a block and 2.9 s to become final. Two things remain:

- Blocks take longer than a round, and the stride needs 6 s to follow. Until then parallel chains split the votes, and finality stops for 2 to 3 s
  at a time. Without the longer round deadlines it stopped for about 5 s, until a nominator ended the split.
- 6% of the operations leave their outbox one or two rounds of finality late, in small batches. That matches the order of rows: a repeat of a
  pending transfer on a contended account holds the later rows of its request. The p99 is thus two rounds.

## What failed

- **A refusal that waited for its permit** gave 63,000 request timeouts, presumably because unread bodies filled the HTTP/2 window.
- **Executing only notarized blocks** saves a signer nothing, since it executes the same blocks for its votes. In the simulator it raised the p99
  after an overload from 2.1 to 3.2 s. Only other nodes do it.
- **Weighting the queue delay by the age of the last checkpoint** cost 18% of the throughput for a p99 of 10.5 s, and gained nothing in the simulator.

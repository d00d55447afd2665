# Slow links and gray nodes

**Status:** In force. The rebroadcasts and reports that it mentions [are deleted](../consensus/acknowledged-citations.md).

## Problem

In `max-size` on 50 nodes, one machine's link saturated, and its nodes stayed 20 s behind. The simulator showed worse. A node with
60 Mbit/s, for a payload of 32, never recovered: it was sent 100 MB in one second. Each missing block was polled for every
100 to 200 ms while the first response still waited on the link, and the node's inventories drew rebroadcasts too.

## Options

Four of 35 simulated nodes have the limit for 60 s, as in `simulate --scenario gray-bandwidth`. Figures are those nodes' own p50
in seconds and their refusals, of about 690 transfers. Each is one seed.

| Rule | 45 Mbit/s | 60 Mbit/s |
|---|---|---|
| None | 31.5; 590 | 26.5; 538 |
| A lag notice stops the shards after 1 s | 27.7; 552 | 25.3; 502 |
| Timeouts follow the link's queue | 17.9; 525 | 7.9; 419 |
| Both | 18.2; 555 | 8.6; 500 |
| Both, and one request at a time for a certified block | 4.6; 72 | 3.7; 19 |
| That from 2 missing certified blocks, the notice from 5, and 30 s in that mode after a relapse | 1.5; 0 | 1.3; 0 |
| The same without the link's queue | 1.9; 244 | 1.2; 0 |
| The same, and no inventories while the link has a queue | 1.6; 0 | 1.4; 0 |

I expected the notice alone to be enough. The node's own requests were the larger load.

**Single requests were exploitable.** Byzantine votes certify blocks without one region, which then waits seconds for each silent
peer. The last column is the p99 of `false-inventory-large` on `harsh`, with 25 nodes and two seeds.

| Single requests apply | 45 Mbit/s | 60 Mbit/s | Attack |
|---|---|---|---|
| Only while a queue is measured. They drain it, and the copies return. | 25.7; 506 | 4.8; 423 | 12.9 |
| For 60 s after any link queue | 1.5; 0 | 1.1; 3 | 18.6 |
| That, for a block's first 500 ms only | 3.9; 421 | 8.5; 376 | 14.7 |
| **For 60 s after a link queue above 500 ms** | 1.3; 0 | 1.1; 8 | 12.9 |

The slow nodes' p99 is still 8 to 9 s.

## Windows

History had the same fault. With 48 MiB in flight on a link of 5 MB/s, timeouts halved the useful rate, and at 1 MB/s they left
an eighth. Longer timeouts fixed the first case only. A window of what arrived in the last 2 s fixes both, and replaced the growing
window per peer. Three seeds each of `late-branch` and of the mixed attack on `harsh` did not change.

## The others' latency in `gray`

On 50 real nodes, three phases missed the limit: delay at its onset (3.64), bandwidth (3.56) and disk (3.37). The disk phase began
while the gray nodes were still catching up. In the simulator, 8 to 19% of the transfers were reversed, which points to blocks
that come late enough to bypass a round, but not late enough to be reported. The p99 of 50 nodes, over three seeds of 20 s:

| Rule | Delay | Disk | Bandwidth |
|---|---|---|---|
| Before | 2.55 | 2.18 | 1.98 |
| A slow producer marks its own blocks, which then lose ties | 2.29 | 1.80 | |
| **Votes stay on one chain and late producers are quarantined**, as for Byzantine ones | 2.08 | 1.70 | 1.77 |

The marks were dropped, because the general rule gained as much. The simulator was about 1 s below the real nodes here.

# The collapse on full links

**Status:** Partly replaced by [packet trains](uplink-trains.md). The pacer and the budgets are in force. Only a node without datagrams still takes its rate from acknowledgments.

Runs are `bench --packets` with 25 nodes on `wan`, over TCP with BBR unless stated. Times are seconds, as p50/p99 of the main phase.

## Problem

8,000 transfers/s need 37 Mbit/s, yet links of 200 Mbit/s gave a p99 of 12.3 s on 32 cores. On 12 cores, where the forwarder also fell behind,
finality stopped. Twice what 25 Mbit/s carry stopped it too: 14,000 of 200,000 transfers were final after 100 s. The bytes by message type
of the first of these two collapses showed why:

| Traffic | Needed | Sent |
|---|---|---|
| Whole blocks, with rebroadcasts and duplicate batches | 1.8 GB | 14.0 GB |
| Pulled blocks | 0 | 9.4 GB, about five copies of each byte for every node |
| Batches | 75 MB | 308 MB |

1. A producer sent 24 whole copies at once: 11 MB, or 440 ms, into a queue of 100 ms. Uplinks dropped 380,000 packets, downlinks 3,000.
2. Every timeout assumed that a late block was withheld. Pulls, rebroadcasts and resends to four producers then delayed the next blocks.
3. Routers avoided the late producers, so the others' blocks grew to 2 MB, which took 2 s.
4. Admission never limited a load below 10,000 transfers/s.

The bound at 200 Mbit/s is 150 ms for a block's shards, and a payload of about half the link. A simulated ideal link gives 1.07/1.53.

## Design

[The manual](../../../docs/consensus.md#transport) has the rules. Three choices matter.

**The rate comes from acknowledgments.** Acknowledged bytes left the uplink one minimum round trip earlier. Shifted by that time, the deliveries of all
peers add up to the link's output, for TCP and datagrams alike. While nearly all of them show a queue, that output is the capacity. One burst suffices.

**A late block's delay becomes queue delay.** Nodes already shed repeats for a lack of CPU time, and blocks already report that delay. The delay of
more than half of the producers' blocks now feeds the same rules. That needs no new message, and release 0.3.0 understands it.

**The backlog stays in the routers.** A block that exceeds the link only moves it to where it is multiplied. A producer omits batches instead, and that is
the signal for admission.

## What each step gained

One run each, and each row adds to the previous one. Steady is 2,000/s on 50 Mbit/s. Overload is a step to 6,000 to 8,000/s on those links.

| Step | Steady | Bytes per payload byte | Overload: accepted; final per second |
|---|---|---|---|
| Pacing alone, at 8,000/s on 200 Mbit/s and 12 cores | Collapse | 8.1, from 10.8 | |
| Budgets for pulls, and shards for small regions, the same | Still collapsed, more slowly | | |
| A better estimate, the link delay, and blocks that fit the link | 6.0, and 1.5% refused | 3.9 | |
| One late resend on tight links: 6 MB resent instead of 82 | 2.8/4.6 | 2.2 | 7.6/38; 3,000 |
| Smaller messages; admission that drains, and follows the member's own backlog | 1.8/3.5 | 2.1 | 3.1/8.3; 2,200 |
| Slow starts and slow uploads do not start the packet-loss mode | 1.8/3.2 | 2.7 | 2.3/11.1; 3,000 |
| No redundancy without spare uplink time; less overshoot of the limit | 1.65/2.6 | 2.2 | |

Each rule by itself, as the final build without it, in one simulated seed. The overload is 4,400/s on 25 Mbit/s.

| Without | 8,000/s on 200 Mbit/s | Overload |
|---|---|---|
| Nothing | 1.03/1.49 | 2.1/8.1 |
| Shards for small regions | 1.65/2.96 | 3.0/7.7, with a tenth less accepted |
| The budget for pulls | 1.03/1.49 | 2.1/7.9 |
| The rules for tight links | 1.08/1.49 | 2.6/6.8 |
| Blocks that fit the link | 1.03/1.49 | 10.0/19.9 |
| Admission by the reports | 1.03/1.49 | 7.5/39.4 |

The simulator shows no gain from the budget and from the rules for tight links, because it has no slow start to make blocks late. On packets,
the latter ended the refusals in the first table. The budget was never measured alone there.

## Results

| Case | TCP | Datagrams | Limit |
|---|---|---|---|
| `steady`, 8,000/s, 200 Mbit/s, three alternating runs | 1.57/2.23, 1.59/2.28, **1.96/3.77** | 1.59/2.42, 1.60/2.43, **1.73/2.84** | 2.5 |
| Its lead-in, p99 | **5.6 to 5.9** | **4.4 to 5.4** | 3 |
| `max-size`, 8,000/s, 1 Gbit/s | **24% refused**, invalid | **11% refused** | 3 |
| `first-file`, from 13.7 | | **7.4, 7.9** | 6 |
| `max-size`, 1,000/s, 125 Mbit/s | 1.57/2.62, invalid by a lateness of 42 ms | | 3 |
| 6,000/s on 50 Mbit/s for a minute | 2.19/5.50, worst 10 s 11.1; 3,050/s accepted; 2.0 from 5 s afterwards | | 12 |
| 40 nodes, whose regions always get shards; 1,500/s, 50 Mbit/s | 1.59/2.70; **a median of 4.5 and 2% refused** in another run, on busy cores | | |
| `upgrade` from 0.3.0; 15 nodes, 1,500/s, 100 Mbit/s | 1.73/2.97, no refusal at a running node | | 6 |

`max-size` sends 7 Gbit/s through the forwarder, whose packets were 25 to 37 ms late. Nodes probably measured the forwarder, not the link.
In `first-file`, the last row was in a block after about 4.5 s, and finality then took 3 s more.

## What failed

- **The maximum of the samples,** as in BBR, gave 260 to 630 Mbit/s for 200. A queue on the downlink probably compresses acknowledgments. The mean is within 10%.
- **The kernel's smoothed round trip** at the start of a burst includes earlier delayed acknowledgments. It now counts only after 16 segments.
- **Any three queued paths** let three slow or Byzantine peers set the rate. It now takes over a third of the peers, up to 34, and most of the measured ones.
- **A queue of 50 ms** as the threshold, against false limits, let the limit overshoot: 60,000 drops instead of 5,000.
- **A gain that doubled with every busy window** reached 130 Mbit/s on a link of 50, because a short burst builds no queue.
- **A predicted upload time** as the only queue delay missed cold connections. The observed delay covers every cause.
- **[A routing margin of one block's upload](full-links-routing-margin.patch)** gave 1.83/2.92 against 1.82/3.16, with nearly as many omissions.
- **Messages of half the size** for a first file gave 8.1 s.
- **Shards for small regions from 60 ms on** changed three simulated attacks by +0.6, +0.6 and -0.9 s, and cost 1.6 times the bytes.

## The largest member's backlog

A later trace of `link-overload` (15 nodes, 4,000/s on 25 Mbit/s) showed that the whole tail, up to 39 s, was the largest member's. Its batches needed up to 16 attempts.

- Equal shares order batches by size. A block of 140 KB has room for few, so the largest came last in every block. Half of such a block now goes to the oldest
  references. All of it would let a sender with false references take every block.
- The admission limit lasted only while blocks showed a backlog, and omitted batches are in no block. It lapsed every few seconds, and the member admitted its full rate
  again. It now lasts while producers report full links, and for up to 8 s more while own batches wait. A wait above 2 s also lowers the member's share.

These were measured only together with [packet trains](uplink-trains.md), which ended the first two limits below for nodes with datagrams.

## What is left

- The first burst on an unmeasured link overflows it, and TCP starts cold. Both make the lead-in slow.
- A buffer below 30 ms shows no queue, so TCP is not paced behind it. Nor is a node that sends large messages to under a third of its peers.
- A Byzantine third and one honest producer with a full link can together report saturation. Nodes then refuse if the latency also exceeds about 4 s. That was [fixed later](../submission/router-without-reports.md#reports-of-full-links).
- A router takes its own link for those of the network when it decides that links are tight.

# Measuring the uplink with packet trains

**Status:** In force.

**Decision.** A node measures its uplink with a short burst of padding, before any block needs it. With that, datagrams became the default.
Times are p99 in seconds, from `bench --packets` with 25 nodes at 8,000/s on 32 cores, unless stated.

## The problem

A temporary trace logged each message's send and arrival, each block, and each batch's way to finality. It showed one cause for both misses:
the controllers learned the rate from blocks, which are too short and too rare for that.

- Datagrams started at 250 Mbit/s, and 50 per path. On a link of 1 Gbit/s, 24 copies of a block of 450 KB need 95 ms, but four times that at this rate.
- On a link of 25 Mbit/s (15 nodes), uplinks dropped 26,000 packets. The paths fell to 5 to 10 Mbit/s and stayed there.
  A batch for a far producer waited up to 1.6 s, against 0.4 s over TCP.

## Options

| Option | Result |
|---|---|
| Start at 1 Gbit/s | Not run: by calculation, the first block loses 60% on a link of 200 Mbit/s. |
| Let receivers share out their downlink | Not needed. It was the main lead, and wrong: uplinks dropped 15 times as many packets as downlinks. |
| Time the padding at its recipients | Not run: 64 KB take 26 ms on a plain member's 20 Mbit/s, so it would measure their downlinks. |
| **Padding for a third of the peers, between two pings to each of the others** | For 80% of the time, the limit is 94% to 100% of links of 50, 200 and 1,000 Mbit/s. It is known about 2 s after the start. |

The median of the witnesses counts, and then that of three trains. A node draws 32 witnesses at most, so Byzantine ones can be the majority of
a train by chance, mostly in a small network. A result that disagrees starts more trains at once. No attack in the lab lies about timings yet.

A pair of nodes got four more words of state. With 400 sessions, one wake-up of the sender takes 3.7 µs. A train costs at most 2 MB.

## Results

Three alternating runs, with two cases at once. "Before" is datagrams on the earlier [forwarder](../lab/real-packets.md#segmentation-offload), with one seed and BBR. "After" has
three seeds, the last with CUBIC, and also the shard repair and detached memos that were built meanwhile. No run had a violation.

| Case | Before | After | Limit; goal |
|---|---|---|---|
| `steady`, 1 Gbit/s | 2.25, 1.75, 1.67 | 1.09, 1.06, 1.14 | 1.3; 1.0 |
| Its lead-in | 4.24, 2.15, 2.51 | 1.17, 1.16, 1.18 | 3 |
| `link-overload`, 7,000/s on 50 Mbit/s, for 24 s (the first "after" for 60 s) | 10.7, 14.0, 9.0 | 4.5, 4.2, 4.0 | 12; 6 |
| Its slowest transfer; final per second | 25.9; 2,720 to 2,760 | 7.0; 3,170 to 3,430 | |
| `steady`, 200 Mbit/s | 2.4 to 2.8, earlier | 1.77, 1.65, 1.83 | 2.5; 1.5 |

Single runs, shortly before the final code:

| Case | p99 | Limit; goal |
|---|---|---|
| `steady`, 40 nodes, whose regions always get shards; CUBIC | 1.08 | 1.3; 1.0 |
| `harsh`: 5% loss; bursts | 2.84; 2.94 | 3.5 and 4.5; 2.3 |
| `harsh-crash`: 5% loss with CUBIC; bursts | 3.73; 3.53 | 5; 2.6 |
| `first-file`: BBR; CUBIC | 4.36; 4.36 | 6; 4 |
| UDP blocked at 8 nodes in mid-run, 1% loss: BBR; CUBIC | 3.17; **11.0, and up to 15.1** | 6; 3 |
| `upgrade` from 0.3.0; 5 nodes, 500/s, 1% loss: on 4 cores; on 2 | 3.7; 3.8, but **6.9** in the worst region | 6 |

`max-size` gave 2.31, **4.99, 4.46, 5.92, 3.04** and 1.95 without refusals. One more run refused 30% while the host withheld about 40% of its CPU time.
In the two slow runs with a trace, messages were as fast as in the others, but blocks were accepted later. 25 nodes write 440 MB/s to one disk, which is the probable cause:
with `--data-dir` in memory, it gave 2.46 and 2.03.

## What each step gained

One run each. The first row also raised a path's initial rate to 200 Mbit/s.

| Step | `steady`, 200 Mbit/s, p50/p99 | Kept |
|---|---|---|
| Trains | 1.33/1.86 | Yes |
| No frame is due before it was queued | 1.35/1.92 | Yes |
| Relayed shards get 100 ms of slack. Their ordinary wait had counted as a full link, which added 100 ms to the routing margin. | 1.26/1.93 | Yes |
| Every region gets its data shards before any gets parity shards | 1.22/1.73 | Yes |
| A token bucket of 4 ms instead of 10 | 1.22/1.72 | 6 ms, for late timers. Behind a buffer of 15 ms, that cut 2.64 to 1.87. |
| Datagrams within regions too: `SetSending(true)` on every path | 1.19/1.66, for 9% more CPU time | No |

At 1 Gbit/s, shards for small regions from an upload of 25 ms on (`regularUploadTime`) gave 1.06 against 1.11, for 1.90 bytes per payload byte against 1.54. That was not kept.

## Roofline

Unlimited links with packets of 60,000 bytes give 1.05, so at 1 Gbit/s the transport has at most 0.1 s left. At 200 Mbit/s, the median transfer's block has 540 KB.
Its 8.3 copies take 200 ms, or 270 ms beside the relayed shards. A round therefore needs two slots. Nine in ten shards leave within 240 ms, so only fewer bytes can gain more.

## What failed

- **A train of the old size on a link that had become slower** overflowed it: 7.6% loss at 10 Mbit/s. Its size now follows the aggregate rate, and it waits for an idle pacer.
- **The initial window of 1 MiB** cost a first block of 1 MB a round trip. It is now 2 MiB.
- **A lowered path never recovered** if its messages were short. It now doubles in 4 s without a queue.
- **One peer could hide a queue** from the aggregate controller. With a hiding third, a CUBIC neighbor's test fell to 4 of 40 Mbit/s. A peer is now ignored for 10 s if it denies
  a queue that most peers had for a whole second.
- **The Python reproducers passed for a wrong reason:** their forwarder carries only TCP, so datagrams bypassed its delay. It now drops them.

## Limits

- A node needs three far peers with datagrams. Otherwise it has only [the earlier estimate](full-links.md).
- A shaper that passes 2 MB at once hides its rate from a train. Only the controllers then find it. That was not measured.
- Senders that saturate one downlink still leave a CUBIC flow [one share](datagram-rate-control.md#limits).
- Without UDP and BBR, a lossy long path carries too little. Sending through a near peer that has UDP would help, and is not built.

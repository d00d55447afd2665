# Review of the uplink's pacer and of the datagrams

Runs are `bench --packets` on a shared machine. Times are p50/p99 in seconds.

## A longer route counted as a full uplink

The pacer compared each round trip with the kernel's minimum, which lasts 5 minutes. After a route change every burst therefore seemed queued. The limit
became the mean of what the node had sent under the previous limit, so it fell with each block. The baseline is now the probes' minimum of about 6 s, if that is higher.

Three alternating runs of 7 nodes each:

| Case | Before | After |
|---|---|---|
| `max-size`, 2,500/s, unlimited links, 30 ms more delay: lowest limit after 20 s, Mbit/s | 216, 103, 108, and falling | 282, 311, 201 |
| Its latency | 0.79/1.39, 1.28/2.08, 1.25/2.15 | 0.89/1.85, 0.90/1.69, 0.85/1.51 |
| `steady`, 2,000/s, 50 Mbit/s: latency with the lead-in | 1.43/2.59, 1.13/2.88, 1.39/2.76 | 1.02/2.28, **2.66/5.11**, 1.29/2.49 |
| Its packets dropped at uplinks | 3,032, 4,257, 3,075 | 247, 1,081, 705 |

The change has a cost. In the first pair on 50 Mbit/s, the limits were 42 to 135 Mbit/s before and 22 to 77 after, so some are now too low. The slow run is
not explained; its forwarder was 10 ms late, against 2 to 8 ms. Both versions also set limits on unlimited links, probably from the forwarder's own queue.

## Datagrams

Reading found no defect in the keys or the parser. Each TLS connection opens one session, the exporter's context has the direction and the generation, and only
`writePacket` uses packet numbers. So no nonce repeats after a reconnect, a restart or a rotation. A packet changes the replay window only once it is
authentic, and a frame of a replaced identity key is dropped before its handler.

| Defect | Fix | Rejected option |
|---|---|---|
| A peer could evict others' acknowledged symbols, and so lose their messages | No eviction. Half of the memory is in equal shares; a refused sender returns to TCP. | Evicting from the largest session: 133 peers with 2 MiB each would make an honest block the largest. |
| Six false losses started repeats on all paths | Repeats are per path, until over a third of the paths have them. Not measured under bursts on real packets. | |
| A file in `sysctl.d` lowered higher limits | The service raises them before its start | An earlier file name: it would still lower a higher default. |

`TestByzantineSenderHoldsBoundedMemory` required an eviction, and now requires a refusal. Its bound and its honest message are unchanged.
`TestSlowThirdOfThePeersDoesNotSlowTheOthers` now requires the initial 250 Mbit/s instead of 200, which is stricter. `TestEveryMessageArrivesOnceUnderLossReorderingAndDuplication`
checks the count, the bytes and the contents, and allows no fallback.

Single runs with datagrams, 4 or 5 nodes and 1% loss had no violation: `harsh-byzantine` (1.48/2.01), `member-failover` (0.61/1.88), `key-rotation` on `harsh`, and
`upgrade` from 0.3.0. The last needs a build whose default is datagrams, because 0.3.0 refuses the key `peer.datagrams`.

## What is left

- One Byzantine peer can hide a queue from the aggregate controller. With the second lowest of five reference delays, a slow third would invent a queue
  in 4.5% of the samples instead of 0.4%, which is worse.
- The datagrams' minimum delay lasts up to 2 minutes, so for them a longer route still counts as a queue for that long.
- Three Byzantine peers can fill the shared memory, and so move messages above a session's share to TCP.
- In `key-rotation` on `harsh`, rotating nodes briefly reported that they were cut off, and refused 40 of 19,936 transfers in three rotations.
  One rotation over TCP had no refusal.

The first two were [fixed later](../decisions/network/uplink-trains.md#what-failed), the second as [part of another bug](../bugs/network-change-is-slow.md). The last was no matter of datagrams:
new connections take three round trips, or 1.8 s, and a node reported that it was cut off after 1.2 s. A peer now counts as heard for four round trips plus 2 s after
an epoch has closed its connections. With 5 nodes, 68 refusals became none. The slowest transfer took 10.5 s.

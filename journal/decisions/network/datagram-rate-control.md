# The rate of datagrams

**Status:** In force. [Packet trains](uplink-trains.md) now supply the initial rate.

**Decision.** One controller runs per path, and a second instance over all paths. Both follow the one-way queueing delay, and keep
half of the measured capacity beside traffic that fills the queue. All bytes also pass the uplink's pacer, which TCP shares.

## The problem

The prototype of the [datagram transport](datagrams.md) needed a configured link rate, and starved CUBIC: 31 against 1.2 Mbit/s. Two earlier
controllers took jitter or outages for congestion. A controller must tolerate 5% random loss, so it cannot react to loss as TCP does.

## Options

The tests' model runs the real engine in virtual time. Here 20 paths saturate an uplink of 200 Mbit/s beside one CUBIC flow. Values are
the goodput of datagrams and of CUBIC in Mbit/s, with CUBIC starting second, and then first.

| Design | Buffer of 100 ms | Buffer of 20 ms |
|---|---|---|
| Path controllers and the uplink's pacer only | 160:11; 169:1.5 | 161:8; 161:6 |
| Plus an aggregate controller, whose capacity heavy loss resets | 24:168; 49:136 | 156:8; 158:8 |
| Loss lowers a claim that recovers; growth near the capacity is 2% per round trip | 88:96; 49:142 | 114:66; 90:95 |
| **Plus: the capacity is also measured during an overload (final)** | 87:98; 71:116 | 113:66; 100:83 |

Alone, the datagrams reach 160 Mbit/s. Parity and headers leave at most 172. Blocks that need 0.43 s of the link arrive within 0.54 s over up to 0.15 s
of delay, and within 1.2 s beside CUBIC.

On real packets, the node's own regional TCP is such a neighbor too, which the model did not show. These are single runs of `steady`
with 25 nodes at 200 Mbit/s, as p50/p99 in seconds. TCP had 3.4/6.7. [The patch](datagram-rate-control-variants.patch) has the variants.

| Variant | Latency | Packets dropped at uplinks |
|---|---|---|
| Yield to any queue of 10 ms; start at 100 Mbit/s | 5.1, with refusals | 5,000 |
| Yield only to a lasting queue | 3.6/7.4 | 6,000 |
| The same, starting at 300 Mbit/s | 3.6/5.7 | 79,000 |
| Yield from 50 ms on, starting at 300 Mbit/s | 3.5/5.2 | 73,000 |
| No aggregate controller | 3.4/5.5 | 284,000 |

So the final controller starts at 250 Mbit/s, and yields to a queue that exceeds 50 ms, lasts for a second, or overflows.

## What failed

- **Congestion raised the parity** from 5 to 13 symbols per group. A burst's first sample has a packet that met no queue, so its loss counted as random.
  A large sample now counts only if none of its packets waited.
- **Four slow peers of twelve limited the whole node** to 35 Mbit/s, as Byzantine ones could. Each aggregate sample now pings five random peers, and takes the
  lowest delay. Once, all pinged peers were slow ones, so a decrease also needs a second sample. The pacer hears only of queues that pass this test.
- **A reset after the lowest rate** made 20 senders lose 41% at a downlink of 20 Mbit/s, again and again. Only a policer resets a path now: 4%.
- **Samples of 20 ms** are longer than a small block's burst, which then shows no queue. They start at 4 ms.

## Limits

- Twenty senders that saturate one downlink leave a CUBIC flow 7 to 10 of 200 Mbit/s, about one share in 21. Only the receiver could give it more.
- The first bursts overflow a slow link: at 20 Mbit/s and 600 ms, saturated senders lose half of their bytes in the first 10 s.
- Behind a buffer of 2 s that CUBIC keeps full, an earlier version got under 1 Mbit/s. Such a round trip is unsupported.
- A Byzantine peer can hide a queue from the aggregate controller, unless that [lasts for a second](uplink-trains.md#what-failed).
- The replay window limits one path to about 90 Mbit/s at a round trip of 600 ms.
- The CUBIC neighbor is a model. No real CUBIC or BBR flow has run beside this controller.

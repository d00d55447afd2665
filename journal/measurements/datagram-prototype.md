# The prototype of the datagram transport

**Status:** An experiment on release 0.3.0. [The transport](../decisions/network/datagrams.md) was rebuilt from it, with [another rate controller](../decisions/network/datagram-rate-control.md).

**[M]** is measured, **[R]** reasoned.

## Recommendation

**Build it, but only for round trips of 50 ms or more.** Keep TCP within a region, where it needs less CPU and carries 99% of the block bytes at 400 nodes [R]. It removes the cost of random loss and of slow start. **It did not fix the `mixed` attack or saturated links.**

## The node [M]

The prototype of [the packet forwarder](../decisions/lab/real-packets.md) forwards real packets: MTU 1,500, 300 ms one way. Bursts drop everything for 50 ms on average, 2% of the time. I compared commit 4099572 with a copy that uses the [prototype](datagram-prototype.patch): 10 nodes, 2,000 transfers/s, 45 s, five shared cores. Values are p99 in seconds, over one to three runs, including the previous rate controller's except under bursts. Differences below 0.8 s are noise. † marks runs with packets over 30 ms late for lack of CPU.

| Loss | TCP, healthy | Datagrams | TCP, third crashed | Datagrams |
|---|---|---|---|---|
| 0% | 2.7–2.8 | 2.2–2.7 | 3.0–3.3 | 2.5–2.7 |
| 1% | 4.8–4.9 | 2.2–3.0 | 6.7–8.8 | 2.2–2.8 |
| 5% | 24.6†, or 5–7% refused | 2.2–3.0 | 44–54% refused | 2.2–2.4 |
| Bursts | 3.4–5.6† | 4.0† | 4.8–8.3† | 3.2–3.9† |
| 1%, 25 nodes, 1,000/s | | | 6.9 | 2.5 |

[Every run](datagram-prototype-runs.md) is listed. No history had a violation. With a third crashed at 1%, datagrams for small messages only gave 6.5, datagrams without parity 5.7, and datagrams on hosts without BBR 2.5. With a third lying at 1%, `evasive-flip` fell from 9.2† to 3.9†, and `unreported-large` at 140/s from 5.1† to 2.9†.

## Links [M]

Delivery p99 in ms at 1% loss, over 10 to 67 uncapped links for 50 s. Cold is the slowest first message; ∞ is undelivered. CPU covers both ends, over lossless veth. The directory `results` in the patch has p50, maxima and all conditions.

| Transport | Vote | 67 of 67 | 20 KB | 400 KB cold/warm | 2 MB cold/warm | CPU s/GB | CPU µs/vote |
|---|---|---|---|---|---|---|---|
| BBR, restarted | 1109 | 1931 | 1906 | 4622/2432 | 7232/2350 | 3.8 | 39 |
| CUBIC | 1108 | 1925 | 1904 | 9952/∞ | 51738/∞ | | |
| BBR plus duplicate | 318 | 520 | | | | | |
| quic-go streams | 1107 | 1907 | 1911 | 8378/∞ | 48028/∞ | 21 | 144 |
| quic-go datagrams, parity | 324 | 348 | 2526 | 8297/∞ | 50962/∞ | | |
| kcp-go | 723 | 1124 | 920 | 321/922 | 340/936 | 38 | 123 |
| **Prototype** | 309 | 314 | 309 | 368/349 | 1105/585 | 8–14 | 71 |
| Prototype, 5% | 308 | 310 | 308 | 377/354 | 1139/612 | | |
| Prototype, bursts | 455 | 1260 | 456 | 1180/1147 | 1171/1267 | | |

quic-go has only Reno, which also limits its datagrams: about 0.4 Mbit/s at 1%. kcp-go ran without congestion control.

Behind 40 Mbit/s with a 100 ms queue:

| Case | Prototype | BBR | kcp-go |
|---|---|---|---|
| Bulk alone, Mbit/s | 32 | 30 | 9 |
| 8 Mbit/s of blocks beside bulk BBR, p99 ms | 1455 | 2038 | |
| Incast of 50 × 45 KB, p99 ms | 1505 | 3139 | 3920 |
| That incast at 200 Mbit/s | 551 | 398 | 1131 |

In bulk, the prototype gets 10 Mbit/s against BBR's 17, but starves CUBIC: 31 against 1.2.

## Design

Reasoned unless marked. * is not prototyped.

- **FEC per link, below today's shards.** Consensus formats stay, and loss does not consume the margin for lying relays. Packet-sized shards would spend about 16% of every hop on headers, signatures and proofs.
- **Packets.** Session ID (8 B), packet number (4), AES-128-GCM, symbols of 1,152 B. They fit an MTU of 1,280 [M], so no MTU discovery.
- **Code.** klauspost/reedsolomon, groups of up to 64 symbols, interleaved, inversion cache off. Encoding plus decoding, MB/s [M]: Cauchy (prototyped) 250–790, Leopard GF(2⁸) 600–780, GF(2¹⁶) 13–210, xssnick/raptorq 90–120. Prefer Leopard GF(2⁸).
- **Parity.** Enough for 99.9% of messages at max(5%, 1.5 × measured loss): 1+2, 18+5, about 20% for blocks. Messages up to 72 KB get another 100% a quarter round trip later. Under bursts that cuts their p99 from 1,119 to 456 ms [M].
- **Repair.** Bitmap acknowledgments every 25 ms; retransmit when a group's losses exceed its parity. Delivery is unordered.
- **Rate.** Start at 50 Mbit/s and a 1 MiB window, because a producer uses each relay only every 27 s. Multiply by 0.85 × (1 − excess loss) after two lossy samples with 25 ms of queue, three above 15%, or 200 ms of queue. Otherwise grow 25% per round trip while rate-limited, or 5% near congestion.
- **Pacing.** Token buckets per peer and for the configured uplink, 4 ms quanta, votes first. `sendmmsg` with GSO/GRO halves CPU [M]; disable GSO on `EIO`*.
- **Buffers.** Incast at 1 Gbit/s lost 11% with the traditional unprivileged limit of 208 KiB, and nothing with 4 MiB [M]. Package `net.core.rmem_max`, and warn below it*.
- **Keys.** One per direction from the TLS exporter; replay window of 8,192. Rotate every 2²² packets through the exporter's context*.
- **Spoofing, amplification.** Unauthenticated packets get no response or state. Send only to the registered address. Limit each member's packet rate and reassembly memory*.
- **NAT, firewalls.** Negotiate by capability, forward the TCP port's number for UDP, send keep-alives every 15 s*. The lab's `loopback.PortReservations` binds that UDP port as a lock, and must change.
- **Fallback.** TCP until a full-size probe is acknowledged, and again after 1.8 s of failure. The slowest message took 2.7–3.4 s [M].

| Packets/s at 8,000 transfers/s [R] | 400 nodes | 1,000 nodes |
|---|---|---|
| Member receives, regional TCP | 4,700 | 5,400 |
| Member receives, shard datagrams | 130 | 55 |
| Producer sends, shard datagrams | 1,060; 5,300 per block | the same |

From their sources: Agave codes 32+32 shreds under a signed Merkle root. Monad sends 2.5 to 3 times the payload, paces at configured rates, and requests 62.5 MB buffers. It and wireguard-go use replay windows of about 8,192. wireguard-go batches 128 packets and rekeys every 120 s.

## What failed [M]

1. **The `mixed` attack at 1% collapsed on both transports†**: 8–22% of transfers failed on TCP and 20–44% on datagrams. Its 5 to 9 GB saturated the harness, so this is inconclusive. The lab's in-process loss shows only 6.5 s. Item 4's change did not help: that run timed out. Repeat it on more cores first.
2. **With every node capped at 40 Mbit/s**, both transports failed over 70% of transfers, although the payload needs about 10 Mbit/s [R]. Not traced; the uplink pacer was left at 1 Gbit/s.
3. **Blocking UDP everywhere mid-run**, with a third crashed at 1%, gave 12.4 s and 0.3% failures, probably because TCP starts cold.
4. **Bursts nearly triple the node's traffic.** One pulled block starts 20 s of rebroadcasts. Forcing `hasPacketLoss` in `forkchoice/availability.go` cut 2.4 GB to 0.9 GB, at a p99 of 3.4 s. Fix this with the transport.
5. **Two rate controllers collapsed**: one took jitter plus loss for congestion, the next bursts (12.7 s on the node). The third passes both cases, but was tuned on them.

## Risks

- Congestion control and a packet parser become the project's code, and need independent review.
- Nothing ran on real links, or validly above 25 nodes. At those sizes blocks travel whole, so shards were measured only on links.
- The VMs' 3.96 s at MTU 1,500 remains unexplained: 50 nodes saturated the five cores. An MTU of 60,000 raises TCP's initial window from 14 to 600 KB, so the published figures omit most slow start [R]. A cold 400 KB takes 3.2 s without loss [M]. If the VMs' cost per packet was the cause, datagrams will not help.

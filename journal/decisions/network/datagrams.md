# Datagrams with parity on long paths

**Status:** In force. [Packet trains](uplink-trains.md) have since changed its results on full links.

**Decision.** Far peers can exchange votes, blocks, shards and batches over UDP. `peer.datagrams` is on by default. It was off at first, because datagrams were
worse than TCP on [full links](#full-links), until nodes [measured their uplink with them](uplink-trains.md).
[Their rate control](datagram-rate-control.md) has its own entry.

## The problem

On packets of 1,500 bytes with 300 ms between regions, each loss costs TCP a round trip, and a producer uses each relay too rarely to leave
the slow start. At 5% loss beside a crashed third, half of the transfers were refused.

## Options

Delivery p99 in ms, on single links with 300 ms one way and 1% loss. ∞ is undelivered.

| Transport | Vote | 20 KB | 400 KB, cold and warm | CPU s/GB |
|---|---|---|---|---|
| TCP, BBR restarted | 1,109 | 1,906 | 4,622; 2,432 | 3.8 |
| TCP, CUBIC | 1,108 | 1,904 | 9,952; ∞ | |
| quic-go streams | 1,107 | 1,911 | 8,378; ∞ | 21 |
| quic-go datagrams with parity, which its Reno limits | 324 | 2,526 | 8,297; ∞ | |
| kcp-go, without congestion control | 723 | 920 | 321; 922 | 38 |
| **Own datagrams (the prototype)** | 309 | 309 | 368; 349 | 8 to 14 |

Datagrams cost more CPU time, so near peers and history stay on TCP. Each part is needed: beside a crashed third at 1% loss, the prototype's
p99 was 2.2 to 2.8 s, but 6.5 s for small messages only, and 5.7 s without parity. GSO and GRO halved its CPU time.

## Design choices

- **A session belongs to the block lane's TLS connection,** which supplies authentication and keys. A packet's number selects its key, so a rotation
  needs no message. It bounds the use of one key, and gives no forward secrecy within a connection.
- **Only a bare TCP socket offers a session.** Datagrams thus cannot bypass a link that the lab emulates. Only `bench --packets` exercises them.
- **Message types opt in.** A lag notice, a quota message, a signer's report and the messages between one member's nodes replace earlier ones,
  so they keep TCP's order. The simulator's bad networks already reorder and duplicate the others. An overtaken inventory costs only speed.
- **No timer declares a loss,** so a queued packet is never sent again.
- **Memory follows the received bytes.** The prototype allocated up to 16 MiB for one packet.
- **Random gaps in the packet numbers** expose a peer that acknowledges what it did not receive.

## Lossy paths

10 nodes, 2,000 transfers/s, 1 Gbit/s, 25 s after the lead-in. Values are the p99 in seconds of three alternating runs. "Late" runs had
not finished after 70 s. The nine cases ran at once on 32 cores, which were up to 80% busy, and TCP's first runs lacked CPU time. Both transports
still lacked the budgets for pulls and resends on full links. No finished run had a violation, and none with datagrams had a refusal.

    lindqvist-lab bench --packets --datagrams --nodes 10 --rate 2000 --accounts 20000 --submit client --link-mbit 1000 --duration 25s --scenario harsh --loss-percent 5

| Case | TCP | Datagrams |
|---|---|---|
| `harsh`, 1% | 10.4; 11.2; 7.0 | 2.6; 2.8; 2.5 |
| `harsh`, 5% | Late; 13.4; late | 2.8; 2.6; 2.6 |
| `harsh`, bursts in 2% of the time | 8.6; 4.2; 5.3 | 3.0; 3.0; 2.9 |
| `harsh-crash`, 1% | Refusals; refusals; late | 2.9; 3.0; 2.9 |
| `harsh-crash`, 5% | Refusals in each | 2.9; 2.9; 3.1 |
| `harsh-crash`, bursts | Refusals; 8.6; 8.8 | 3.7; 3.5; 3.4 |
| `harsh-crash`, 1%, CUBIC | Half refused in each | 3.6; 3.2; 3.2 |
| `harsh-byzantine`, 1%, worst 10 s | 21.0; late; late | 6.6; 4.1; 4.7 |
| `steady`, 1%, UDP blocked at 3 nodes in mid-run | 11.6; 2.8; 3.0 | 2.1; 1.9; 1.9 |

Single runs of the final code gave 3.2 for `harsh-crash` at 5%, 3.2 for `harsh` with bursts, and 1.7 with UDP blocked at 3 nodes from the start.
On 25 nodes, `first-file` took 5.3 s. The lossy cases have not run with 25 nodes at 8,000/s.

## Full links

25 nodes without loss, with the budgets. Values are p50/p99 in seconds. Two cases ran at once. The first row is one run each, in which
the forwarder was late for TCP, as it was in TCP's first run at 200 Mbit/s.

| Case | TCP | Datagrams |
|---|---|---|
| `steady`, 8,000/s, 1 Gbit/s | 2.0/2.8 | 1.1/1.9 |
| `steady`, 8,000/s, 200 Mbit/s | 2.9/4.9; 2.4/5.2; 2.2/4.4 | 3.2/4.6; 3.2/4.6; 3.1/5.4 |
| `link-overload`, 7,000/s, 50 Mbit/s, accepted transfers | 4.6/16.5; 4.9/13.8; 4.7/17.6 | **6.4/22.1; 6.9/24.8; 5.8/20.2** |

Datagrams no longer collapse at 200 Mbit/s, where the prototype took 41 s and refused 10%. The remaining gap is not traced. These are the leads:

- In the overload, downlinks dropped about three times as many packets as with TCP. Each path starts at 50 Mbit/s, and no receiver shares out its downlink.
- On links of 200 Mbit/s, the uplink's limit averaged 265 to 375 Mbit/s in earlier runs, so the node planned with more than it had.
- Datagrams hide loss from the packet-loss mode, which would stop rebroadcasts. Under bursts they move 3.5 bytes per payload byte, and TCP 1.6.

## What failed

- Any retransmission first started the repeats of small messages, which independent loss then triggered too. Now six consecutive losses do.
- On a machine that paused its processes for a second, 131 paths fell back to TCP in one run. A node now discounts its own pause. A peer's pause still causes a brief fallback.
- Smaller symbols and less parity on full links were meant to close the gap to TCP. They did not, and no valid run isolates their gain.

# Peer transport

**Status:** Partly replaced by [datagrams](datagrams.md). TCP is in force for near peers, for history and as the fallback.

## Problem

1,000 members share small machines with a limit of 20,000 open files. A full mesh of three lanes is 3,000 sockets and, at
17 KB each, 51 MB per node. A small message costs 65 µs to send on the target, so a ping and a pong per second on each
of those connections would take 39% of a core. Yet a silent peer must be noticed in seconds, and a partition of ten
minutes must end in about two, while TCP's retransmission timer has backed off to two minutes.

## Decisions

Alternatives without a measured number were rejected by calculation, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Topology | Warm connections within a region, among signers and to producers; the rest on demand | A full mesh (above). Everything on demand: a dial is three round trips, 1.8 s at 600 ms. |
| Liveness | One monitored lane per peer. The others answer only when they carried data. | Heartbeats on each connection: 1.7 times as many for a plain member. TCP keep-alive: blind to a paused process. |
| Round trip | Symmetric probes that echo the last one with its hold time, mostly attached to data | Ping and pong: twice the messages, and a pong cannot wait for data. `TCP_INFO`: blind to delay added above TCP. |
| Filter | Minimum of six samples | A moving average: with weight 1/8, one probe behind 500 ms of data moves a 20 ms estimate to 82 ms. |
| Recovery | Reset after 4.5 s without a reply; dials of at most 2 s | Waiting for TCP. The reset also discards data that would arrive minutes late. |
| Simultaneous dials | The lower-indexed member numbers each connection, and the highest number wins | "The lower index's dial wins": a dead connection that only one side has noticed then defeats its replacement. |
| Writers | A goroutine only while the queue is not empty, with pooled buffers | A parked writer with a buffer per connection. |
| Large frames | The buffer grows fourfold as data arrives; over a shared budget, the oldest frame is evicted | Waiting for the budget: peers that send slowly would block everyone's large frames. |

## Measurements

Loopback, on a 32-core AMD EPYC machine shared with compilers and other tests:
`go test ./internal/transport -run NONE -bench NAME`.

- `Startup -benchtime 1x`, one run: 100 members (12 producers, 25 signers) open 6,106 endpoints in 1.43 s, with 16.9 KB
  of heap and stack each. Idle, a node makes 24 writes per second for its 61 connections.
- `Partition -benchtime 5x`, default timeouts, worst of five: not live after 3.59 s, and live 1.48 s after the end. The
  partition is emulated above TCP and lasts seconds, but no timer depends on its length.
- `Send -cpu 1`, 200 B: 16.7 µs for both endpoints, 61% of it in system calls. Starting a writer goroutine per wake-up
  costs 11% in stack growth, or 1.8 µs. That is 3% of a message on the target, so writers still are not kept.
- Collecting the TLS records of one wake-up in one write, for a 45 KiB shard, alternating with a build whose
  `socket.Write` passes each record through: 100, 101 and 80 µs with one write, against 91, 117 and 109 µs with three.
  A larger gain was expected: on loopback it is within the noise, because the extra copy offsets the saved calls. It
  stays because a write costs several times more on the target, where it has not been measured.

## Corrections

- The first reply timeout started only when a write began. A write that blocks at the start of a partition, just after
  the peer was last heard, sent no further heartbeat, and would have waited for the 30 s write timeout. A blocked write
  now counts as unanswered. This was found by reading, not by a test.
- Linux has no socket option against slow-start restart. The kernel skips it for BBR, so selecting BBR covers both; this
  is from knowledge of the kernel and was not measured.

## Not measured

Real packet loss, real TCP backoff, and more than 100 members on real sockets.

# Block broadcast

**Status:** Partly replaced by [subscribers](subscribers.md). It is in force for signers and producers, and on protocol version 3 for every node.

## Problem

400 members need ten blocks of 450 KB per second, or 1.7 MB with the largest transfers, and may receive at most twice
the payload. Sending costs 65 µs per message and 7 µs per KB. A producer that sent to everyone would need 1.3 s for one
block. With one shard per member of a region, each node would handle 800 messages per second instead of 150.

## Trees against shards

Both were built, behind `Mode`. The tree lost and is deleted; commit 54507ad has it. A block that such a node pushes is
still accepted, but not pushed on. At that commit, `go test ./internal/broadcast -v -run Measure -measure 30` runs the real code in virtual
time, so the shared machine does not affect it. It has no TCP slow start, which
flatters the tree: that sends a whole block over each connection. Delays exclude pulled and unreached members.

The model has round trips of 20 ms within and 200 ms between regions, 65 µs per message and 7 µs per KB to send, and no TCP effects or coding
time. A random third of the members is faulty: dead ones are known to be, and silent ones appear live. Bytes and messages
are received per member and block, and peak upload is that of the busiest member for one block.

| Members | Block KB | Fault | Mode | Bytes / payload | Messages | Peak upload / payload | p50 ms | p99 ms | Pulled % | Unreached % |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 450 | none | shards | 1.00 | 1.0 | 15.0 | 118 | 147 | 0.0 | 0.0 |
| 16 | 450 | none | tree | 1.00 | 1.8 | 14.0 | 121 | 143 | 0.0 | 0.0 |
| 16 | 450 | dead | shards | 1.00 | 1.0 | 10.0 | 115 | 131 | 0.0 | 0.0 |
| 16 | 450 | dead | tree | 1.00 | 1.6 | 10.0 | 116 | 131 | 0.0 | 0.0 |
| 16 | 450 | silent | shards | 1.00 | 1.0 | 15.0 | 115 | 147 | 0.0 | 0.0 |
| 16 | 450 | silent | tree | 0.99 | 1.6 | 14.0 | 121 | 143 | 1.7 | 0.0 |
| 50 | 450 | none | shards | 1.51 | 9.0 | 7.6 | 127 | 132 | 0.0 | 0.0 |
| 50 | 450 | none | tree | 1.01 | 7.2 | 15.1 | 135 | 166 | 0.0 | 0.0 |
| 50 | 450 | dead | shards | 1.43 | 8.5 | 7.2 | 126 | 130 | 0.0 | 0.0 |
| 50 | 450 | dead | tree | 1.01 | 5.3 | 24.1 | 137 | 179 | 0.0 | 0.0 |
| 50 | 450 | silent | shards | 1.17 | 7.0 | 8.7 | 133 | 597 | 0.0 | 0.0 |
| 50 | 450 | silent | tree | 0.78 | 4.3 | 15.1 | 137 | 166 | 21.9 | 0.6 |
| 400 | 450 | none | shards | 1.52 | 15.0 | 8.0 | 137 | 157 | 0.0 | 0.0 |
| 400 | 450 | none | tree | 1.01 | 7.0 | 15.1 | 154 | 192 | 0.0 | 0.0 |
| 400 | 450 | dead | shards | 1.51 | 14.9 | 7.6 | 134 | 149 | 0.0 | 0.0 |
| 400 | 450 | dead | tree | 1.00 | 5.0 | 102.2 | 189 | 401 | 0.0 | 0.0 |
| 400 | 450 | silent | shards | 1.25 | 12.4 | 16.0 | 148 | 625 | 0.0 | 0.0 |
| 400 | 450 | silent | tree | 0.48 | 2.5 | 15.1 | 148 | 189 | 38.5 | 13.5 |
| 400 | 1700 | none | shards | 1.51 | 30.0 | 7.6 | 192 | 224 | 0.0 | 0.0 |
| 400 | 1700 | none | tree | 1.00 | 7.0 | 15.0 | 260 | 388 | 0.0 | 0.0 |
| 400 | 1700 | dead | shards | 1.51 | 30.0 | 7.6 | 186 | 210 | 0.0 | 0.0 |
| 400 | 1700 | dead | tree | 1.00 | 5.0 | 102.2 | 413 | 1196 | 0.0 | 0.0 |
| 400 | 1700 | silent | shards | 1.22 | 24.2 | 9.5 | 221 | 845 | 0.0 | 0.0 |
| 400 | 1700 | silent | tree | 0.48 | 2.5 | 15.0 | 240 | 376 | 38.5 | 13.5 |
| 400 | 20 | none | shards | 1.62 | 6.0 | 22.1 | 114 | 119 | 0.0 | 0.0 |
| 400 | 20 | none | tree | 1.10 | 7.0 | 15.7 | 121 | 124 | 0.0 | 0.0 |
| 400 | 20 | dead | shards | 1.60 | 5.9 | 56.3 | 113 | 117 | 0.0 | 0.0 |
| 400 | 20 | dead | tree | 1.08 | 5.0 | 103.9 | 115 | 134 | 0.0 | 0.0 |
| 400 | 20 | silent | shards | 1.37 | 5.1 | 44.2 | 117 | 533 | 0.0 | 0.6 |
| 400 | 20 | silent | tree | 0.52 | 2.5 | 15.7 | 121 | 124 | 38.5 | 13.5 |
| 400 | 2 | none | shards | 1.14 | 1.0 | 454.2 | 111 | 131 | 0.0 | 0.0 |
| 400 | 2 | none | tree | 1.97 | 7.0 | 21.2 | 120 | 121 | 0.0 | 0.0 |
| 400 | 2 | dead | shards | 1.14 | 1.0 | 302.8 | 107 | 120 | 0.0 | 0.0 |
| 400 | 2 | dead | tree | 1.69 | 5.0 | 118.5 | 112 | 125 | 0.0 | 0.0 |
| 400 | 2 | silent | shards | 1.14 | 1.0 | 454.2 | 109 | 131 | 0.0 | 0.0 |
| 400 | 2 | silent | tree | 0.82 | 2.5 | 21.2 | 120 | 121 | 38.5 | 13.5 |

Shards are the default. The tree receives a third fewer bytes, but with a silent third only half of the members get the
block by push. Skipping dead nodes makes their parent adopt their children, so that one node uploaded the block 102
times. A pulled block is not announced again, so some members are never reached; that could be improved, but every pull
would still cost a timeout.

## Redundancy

The probability that a region of 80 has fewer than k working relays among n, when f members are silent but appear live
(hypergeometric). Members known to be dead are not chosen, and do not count.

| k of n | Bytes / payload | f = 10 | f = 16 | f = 27 |
|---|---|---|---|---|
| 4 of 6 (a 16 KiB block) | 1.5 | 2.4% | 9.1% | 32% |
| 10 of 15 | 1.5 | 0.22% | 4.2% | 39% |
| 10 of 19 | 1.9 | 0.000006% | 0.02% | 4.5% |
| 20 of 30 | 1.5 | 0 | 0.5% | 43% |
| 20 of 38 | 1.9 | 0 | 0 | 0.34% |
| 10 of 15, with one repair round (5 working relays suffice) | | 0 | 0.00004% | 0.06% |

33 lying signers and 16 lying producers among 400 are at most f = 10. A code of rate 2/3 tolerates a third of the relays,
but when a third of the members is silent, 39% of the draws exceed that, and more shards at the same rate do not help.

When a region lacks shards, none of its members has the block, so asking region peers achieves nothing, and 80 pulls
would cross an ocean. Instead, the working relays fetch the missing shards from the producer and forward them. Each
mechanism by itself, at 400 members and 450 KB, 40 blocks, with one condition changed in `publish.go` or `fallback.go`:

| Variant | Healthy: bytes / payload | Silent third: p50 ms | p99 ms | Pulled or unreached |
|---|---|---|---|---|
| 15 relays, no repair | 1.52 | 144 | 165 | 36.7% |
| 15 relays, repair | 1.52 | 155 | 626 | 0.4% |
| 19 relays, repair | 1.92 | 147 | 624 | 0 |
| 15 or 19 by recent repairs (chosen) | 1.52 | 148 | 624 | 0 |

Repair is the large gain. Adaptation gives the behavior of 19 relays under faults at the cost of 15 without them. It was
expected to remove the delay from the p99 too, and does not: more than 1% of the blocks still need a repair, which takes
about 470 ms. Removing that needs more than twice the payload, or a producer that learns which relays are silent, from
reports that liars can falsify.

## Other choices (calculated, not compared)

- **Small blocks go direct.** Up to 16 KiB, 399 messages cost the producer 26 to 70 ms, of which the signers wait for a
  quarter. That is one hop and one message per node, and no relay can fail.
- **The header is coded with the body,** and copied into every third shard only, for the pull. With 50 parents it is
  1.8 KB, a fifth of a shard of an 80 KB block.
- **k grows with the block.** At k = 10, a relay of a 1.7 MB block would upload for 99 ms; at k = 20, for 52 ms.
- **Only 3k members may relay a slot,** two shards each. A lying producer can then make a node receive six times a
  block's size, instead of sixteen.
- **The clock selects a budget and rejects nothing.** A fixed window would cut off a node with a wrong clock, and a
  single rate limit would let anyone exhaust an honest producer's budget by replaying its old blocks.

## CPU

`go test ./internal/broadcast -run NONE -bench Coding -cpu 1 -count 3`, on a shared AMD EPYC machine. Receiving is the
proofs, the reconstruction of a third of the data shards, and the decoding of the block that any mode needs.

| Block | Producer | Receiver |
|---|---|---|
| 450 KB | 1.4 to 1.6 ms | 1.0 ms |
| 1.7 MB | 8.6 to 9.7 ms | 4.0 to 4.3 ms |

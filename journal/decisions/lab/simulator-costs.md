# CPU and bandwidth in the simulator

**Status:** In force.

## Problem

The simulator delivered a block to everyone after two fixed hops, and work took no time. It could not judge a change to
dissemination, and a flood cost its victim nothing.

## Model

A node has one uplink and two cores, for the peer handler and for consensus. A step changes the state at once, and its
cost delays its effects. Each lane to a peer delivers in order. On the uplink, votes go before blocks, and blocks before
history. The constants were set once, and not fitted to the results below.

| Work | Cost | Source |
|---|---|---|
| Sending | 65 µs and 7 ns/B | The model of [broadcast](../network/broadcast.md) |
| Receiving | 20 µs and 4 ns/B | A guess; TLS and shard hashes in a follower's profile at 8,000/s |
| A signature | 22 µs in a batch, 45 alone | Measured; twice that |
| Decoding a block and checking its batches | 10 ns/B | The profile, with the batch count of 400 members |
| An event; executing a block | 10 µs; 10 ns/B | A guess; the profile |

Real bytes are too slow: 100 nodes would hash and decode 600 MB per simulated second. So receivers share one decoded
message, a signature is a SHA-256, and a shard's data is its index. A run has 100 transfers a second, and each counts as
40 KB in its block. Relay choice, repair, timeouts and limits are the production code.

## Against real machines

400 nodes with 50 producers and 100 signers, on `wan`, at 8,000 transfers/s for 3 minutes. Each value is one run, in
seconds. The simulated ones are seed 0, just before commit e10e300; the real ones are of commit 53a4b1c.

| Scenario | Real p50, p99 | Simulated | p99 error | 100 nodes for 1 minute |
|---|---|---|---|---|
| `steady` | 0.99, 1.41 | 0.97, 1.39 | −1% | 0.96, 1.35 |
| `crash` | 1.24, 2.94 | 1.23, 2.07 | **−30%** | 1.17, 2.25 |
| `byzantine` | 1.53, 3.71 | 1.52, 3.63 | −2% | 1.50, 3.36 |

The median of `crash` agrees, and its tail does not. The real figure was set by the first 30 s after the crash; its later
10 s intervals were at most 2.23, and [three earlier runs](../../measurements/cluster-runs.md) gave 2.79, 2.12 and 2.44. The real p99 is also
that of the worst region, and the simulated one that of all transfers. The likely cause of the rest is untested: with a
third down, each checkpoint waits for the slowest signer, and the simulator has no machine that is slower than another,
and no cost for dead connections and redials. Treat a simulated `crash` tail as a lower bound.

The agreement in `byzantine` is partly luck. It is one seed, and the protocol and the behaviors changed between the commits.

Also absent: TCP's congestion control, the transport's queue limits, the API and the outbox.

## Shared links and repeated execution

The model above had no downlink, and charged for a block once, however often a reorganization executed it. With `Config.LinkMbit`, all senders
now share a node's downlink, on which a vote waits for at most 100 ms, and the node knows its uplink's rate. `Config.ExecutionTimePerByte`
moves 4 of the 10 ns/B to each execution: `BenchmarkReorganization` takes 1.0 to 2.5 µs per transfer, or 2 to 5 ns/B.

| 25 nodes on `wan`, p50/p99 in s | Simulated, 3 seeds | [Packets](../network/full-links.md), TCP | Packets, datagrams |
|---|---|---|---|
| 8,000/s, 200 Mbit/s | 1.07/1.53 | 1.6 to 2.0/2.2 to 3.8 | 1.6 to 1.7/2.4 to 2.8 |
| 2,000/s, 50 Mbit/s | 0.95/1.46 | 1.65/2.59 | |
| 8,000/s, 1 Gbit/s; packets with an intermediate build | 0.72/1.07 | 2.0/2.8 | 1.1/1.85 |

Nothing was fitted. **Real packets take about 1.5 to 1.9 times as long**, and cold TCP more, because the model has no slow start, no dropped
packet and no error in the measured rate. It did reproduce the collapse of an intermediate build, with a p99 of 62 s, and ranked the admission
rules as the packet runs did. Scaled transfers are invisible to routers, so `link-overload` uses real memos.

`simulate` sets both values by default. The older tests with fixed seeds set neither: any change of timing amounts to new seeds, and a third of the seeds
of `false-region-voting` on 20 nodes with 1% loss exceed 12 s. Over 24 seeds, its worst 10 s averaged 11.0 s before and 10.3 s with both.
When slow nodes also paid their slowdown for every execution, `TestOverloadIsRefusedAtItsSource` kept about 70% of the capacity instead of 90%.

## Speed

| Run | CPU, on a loaded machine |
|---|---|
| A random seed | 0.17 s |
| 100 nodes for 1 minute | 20 s for `crash`, 35 for `steady`, 63 for `byzantine` |
| 400 nodes for 3 minutes | 4 to 9 minutes, at a memory limit of 7 GiB |

The profile is flat: the peer handler is 39% and consensus 34%. Superseded vote logs were 42% of the heap, and are now freed.

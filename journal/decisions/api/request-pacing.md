# The cost of one request per transfer

**Status:** In force.

## Problem

Most banks send one waiting HTTP/1.1 request per transfer. At 2,000/s that cost a node 1.01 to 1.37 times what it cost in release 0.1.0,
and HTTP/2 0.70 to 0.81 times. The limit is 0.66. The Go client's ratio was 0.21 to 0.26, against 0.16. On separate machines, the
largest member's node ran out of CPU first.

In the profile of HTTP/1.1, the scheduler and the runtime's monitor thread took 78 of 324 µs. The handler took 120 µs, although the same
work took 28 µs in a group of 100. Each request woke the process, and found its caches cold.

## Method

`BenchmarkAPICost` on four cores: the submitter's CPU time above that of a node that is no party, in µs per transfer. The machine's other
cores were busy, with load averages of 20 to 300. Equal runs differ by up to 20%, so builds alternated, and gains below 10 µs are read from `perf`.

## Result

| Path | Release 0.1.0 | Now | Ratio | Limit |
|---|---|---|---|---|
| HTTP/1.1 | 244, 230, 196, 268, 240, 236 | 142, 118, 148, 134, 132, 126 | 0.58, 0.51, **0.76**, 0.50, 0.55, 0.54 | 0.66 |
| HTTP/2 | 325, 354, 302, 301, 307, 318 | 168, 151, 194, 157, 153, 158 | 0.52, 0.43, 0.64, 0.52, 0.50, 0.50 | 0.66 |
| Go client | 256, 267, 216, 225, 239, 241 | 38, 34, 44, 31, 36, 44 | 0.15, 0.13, **0.20**, 0.14, 0.15, **0.18** | 0.16 |

The third pair had the lowest load average, 20 to 28. We do not know whether that is why it is the worst.

The roofline is a bare `net/http` server that echoes 600 bytes, and releases its responses together every 200 ms. Its figures are the whole process.

| Echo server | With Go's poller | Paced |
|---|---|---|
| HTTP/1.1 | 143, 144, 168 | 68, 75, 80 |
| HTTP/2 | 183, 233, 261 | 113, 137, 134 |

So no work on the handler could have met the limit. The paced echo and the 37 µs of a coalesced transfer add up to 112 µs for HTTP/1.1, against a
median of 133. For HTTP/2 they add up to 171 µs, and the node is below that because it also merges writes.

## Pacing

The node polls the connections that carry waiting requests at an interval, so that their requests share one wakeup.

| Option, HTTP/1.1 | Three runs | Verdict |
|---|---|---|
| No pacing | 282, 204, 257 | |
| Go's poller wakes the reader, which then waits for a shared tick of 10 ms | 199, 178, 183 | Portable and short, but each segment still wakes a thread. |
| Sockets outside Go's poller, in an epoll set that is polled every 10 ms | 156, 167, 181 | Chosen. It also replaces the low watermark, which only HTTP/2 could use. |

| Later variants | Four runs | Verdict |
|---|---|---|
| 10 ms | 147, 140, 161, 157 | |
| System calls that bypass the scheduler | 139, 148, 139, 170 | Rejected. We expected them to keep the monitor thread asleep. |
| Those, and 20 ms | 129, 129, 132, 136 | The interval was kept. |

Pacing adds 10 ms on average to a request that waits for 700. It applies only to a node with hundreds of waiting requests per second, and
only to connections whose latest request waited. The next request on such a connection is delayed too, whatever it is. A large upload or
download ends its connection's pacing. The price is our own `net.Conn`, which `nettest.TestConn` checks.

The first trigger was the number of requests in progress. Raising it from 128 to 256 took HTTP/1.1 back to 187 to 196 µs: a commit ends most
of those requests, so pacing stopped in every round. The trigger is now their rate.

Look-ups with `wait` counted at first. A final transfer's look-up returns at once, so one sequential client started the pacing by itself, and 7,000
look-ups took 27 s instead of 3. We noticed because a fault test had become 23 s slower. Only submissions count now. Sequential repeats of final
submissions can still start it.

**A saturated core.** We offered 10,000 HTTP/1.1 requests/s from 6,000 clients to a node with one core. Its mean time from acceptance to finality
was 0.87, 1.00 and 0.96 s, as consensus queued behind thousands of runnable readers. With a yield after every 64 events of the poller, it was
0.46, 0.60 and 0.47 s, at the same throughput. HTTP/2 gave 0.76 s in one run.

## Other changes, each alone

| Change | Gain |
|---|---|
| An HTTP/2 handler grows its stack once, at its start | 217, 202, 190 to 192, 183, 177 µs. Stack copies fell from 23 to 7 µs. |
| A yield after a short write of a multiplexed connection | To 172, 178, 180 µs. Socket writes fell from 14 to 9 µs. |
| Elapsed time from the vDSO and a cached suspend offset | 7.0 to 2.5 µs, in part from warmer caches. |
| Submissions within 20 ms share a log record | 6.6 to under 2.3 µs. A crash can lose 20 ms more of the log. |
| The query is parsed once for equal requests; a wait has a timer instead of a derived context | The context took 2.9 µs. Not measured apart. |
| Timelines in a ring buffer instead of maps | 2.4 to 0.5 µs. A look-up now scans for 52 µs per full buffer. |
| A response reuses the submitted memo | Decryption took 2 µs in a group, and 3.6 µs alone. |
| [JSON](json-codecs.md) | About 4 µs. |

## The Go client's interval

All of that took the client only from 56, 49, 57 to 48, 44, 46 µs. Its profile is flat, and we underestimated the fixed cost of a
group: an interval of 100 instead of 50 ms gave 36, 39, 35 µs. That is a real trade-off. In `steady` with 5 nodes on `wan`, each sending 1,600/s:

| Interval | p50, s | p99, s | µs per transfer of the network |
|---|---|---|---|
| 50 ms | 0.71, 0.74, 0.70 | 1.02, 1.05, 1.01 | 43.5, 42.6, 42.5 |
| 100 ms | 0.74, 0.72, 0.75 | 1.03, 1.10, 1.05 | 41.9, 41.2, 42.1 |

Only a client with 256 calls in progress takes the longer interval. Without it, the ratio is 0.18 to 0.20. A client that knew the router's next send
deadline could send one group per round at no delay. That was not built, because a late group would lose a whole round.

## What is left

With about 3,000 requests waiting, events on and 12 nodes, an HTTP/2 transfer took 226 µs under `perf`. About 100 are the goroutines and channels of
`net/http`'s HTTP/2 server, and 23 the collector, of which 9 scan stacks. Nothing else grew with the number of waiting requests. Our own HTTP/2 server
might save 60 µs; we prefer the library's defenses.

## A payroll file

Two files of 20,000 rows, with 10 nodes on `wan` and 3,000 other transfers/s, took 2.46 and 2.57 s.

| Stage | s |
|---|---|
| The benchmark builds and encodes the file, and decodes the response | 0.34, 0.43 |
| Upload, decoding and encryption | 0.23, 0.25 |
| Admission, fsync and signatures | 0.16, 0.22 |
| Until the slot of the last of 11 blocks | 1.07, 1.02 |
| Finality of that block | 0.58, 0.58 |
| Response | 0.06, 0.08 |

The worst stage is at its bound. A member may fill half of a block, so that the others keep their latency, and 10 MB then need ten blocks.
Doubling the router's preferred share saved one block, and was not kept. Admitting rows during the upload would break the rule that a malformed
request consumes no ID. On 50 nodes on separate machines, two files took 2.95 and 3.05 s: within the limit of 4 s, but the goal of 2 s needs larger
blocks. The benchmark's report now has each file's stages.

# With packet loss, a region that was cut off caught up slowly or never

**Found by** an independent tester (a model), testing latency under stress.

**Symptom.** Two of ten nodes lost their links for 20 s at 8,000/s. With 1% loss and CUBIC they made no progress in 185 s, although UDP was open. With BBR they needed 34 to over 100 s.

**Cause.** Blocks older than 3 s use the history lane, which always stayed on TCP. One lossy CUBIC path carries 100 KB/s. The requests assume 1 MB/s, so they timed out and were repeated elsewhere.

**Fix.** The message's type alone decides whether it can travel as datagrams, on every lane. Three things go beyond the tester's patch:

- History has a class of its own at the sender, and is a bulk message on the wire, so release 0.4.0 receives it. When a path fails, its unacknowledged history returns to the history lane, and not in front of live blocks.
- It takes at most half of a session's queue. The rest uses TCP, so live blocks are never dropped for it.
- A session belongs to the block lane, which far members without a role do not keep open. History prefers exactly those sources, so a history message dials that lane.

**Result.** The reproducer had no refusal from 10 s after the heal on, in one run at a load average of 30 to 100.

**Cost.** History shares a path's rate with live blocks, which pass it for 1.6 s. The tester measured a p99 of 2.7 instead of 1.9 s at the other nodes on 200 Mbit/s. A far source without a role costs one more connection.

**Left.** Backfill, the archive and snapshots stay on TCP. Snapshot chunks were moved and moved back, unmeasured: a datagram message is dropped after 10 s, and a download of 34 chunks at once needs longer on 20 Mbit/s.
Requests still assume 1 MB/s per peer, which matters with [blocked UDP](blocked-udp-with-loss.md) and without BBR.

**Tests.** `TestFarPeerGetsAllowedTypesAsDatagrams`, which had asserted the old behavior, `TestHistoryOpensADatagramSessionWithoutAWarmLane` and `TestUnacknowledgedHistoryReturnsToItsOwnLane`.

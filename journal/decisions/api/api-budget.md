# One budget for the API

**Status:** In force.

## Problem

Release 0.1.0 limited requests, event streams and declared body sizes, but no resource that the rest of the node needs. Idle
connections to `/healthz` used up the file descriptors, and storage exited. Every reader of a ledger page held 1,000 decoded
entries, and with them their blocks, while it waited for its client. Readers ran as fast as the scheduler let them, so
consensus was one runnable goroutine among hundreds. An upload reserved its `Content-Length`, so three requests that sent one
byte each took the whole memory budget.

## Design

- **Connections.** A new connection evicts the oldest one without an authenticated request in progress. Anonymous ones go
  first, except that the newest eighth are spared, because every real client is anonymous until its first request.
  Authenticated requests may occupy seven eighths, so there is always a connection to evict and to send a 429 over.
- **Waiting ends before refusing.** Above three quarters of the connections a request gets its response without the wait.
  Otherwise payments that wait through a stall would keep out the governance action that ends it.
- **CPU.** History is read in steps. A step takes a worker, reads and encodes up to 256 KiB, releases the worker, and only then
  writes. So a slow client holds neither a worker nor a block. There is one worker per four cores; on fewer cores it idles in
  proportion to its last step. Streams that reached the head recently have their own pool, because a credit would otherwise
  wait for one step of each of up to 384 history readers.
- **Memory.** Bodies are charged as they arrive, to one counter with three thresholds. Nothing waits for memory, so partly read
  uploads cannot deadlock: one is refused, and frees its share for the others.

## Options not taken

These were rejected by reasoning, and not measured.

| Option | Why not |
|---|---|
| `netutil.LimitListener` | It stops accepting, so idle connections lock out real clients. |
| A rate limit in entries per second | An entry costs several times more with a memo, and machines differ. Time per step needs no calibration. |
| Evict the oldest incomplete upload, as the transport does | Four honest large uploads would keep evicting the one that is nearly done. |
| Keep decoded entries between steps | It saves reading a block twice, but it is what an unread page pinned. |

## Measurements

`go test ./internal/lab/faulttest -run '^$' -bench ClientLoad -benchtime 1x`. Four node processes with `GOMAXPROCS=2` ran on 32
shared cores, with a load average of 11 to 60. The ledger had 20,000 transfers with 2,000-byte memos. The light user sent 200
transfers per load, half of them as bulk requests, with a timeout of 10 s. Without load its p99 was 626 to 638 ms. The builds
alternated three times; each cell has the range.

| Load | 0.1.0: p99 | 0.1.0: peak MiB | Budget: p99 | Budget: peak MiB |
|---|---|---|---|---|
| 12,000 idle connections | 628 to 795 ms | 362 to 378 | 709 to 903 ms | 327 to 391 |
| 1,000 unread ledger pages | timeout | 621 to 751 | 624 to 641 ms | 352 to 376 |
| 1,000 unread statements | 4.4 to 5.0 s | 665 to 747 | 620 to 736 ms | 359 to 394 |
| 1,000 clients that read pages in a loop | timeout | 787 to 1,223 | 620 to 646 ms | 372 to 427 |
| 256 event streams from position 0 | timeout | 1,153 to 1,228 | 622 to 644 ms | 487 to 498 |
| 3 stalled uploads | timeout | 1,092 to 1,155 | 621 to 644 ms | 487 to 498 |

The loads run in this order on one node, so a peak includes what the previous load left resident. Idle connections did not
harm 0.1.0 here, because the process had 20,000 descriptors. In that row the budget is slower; the likely cause is the eviction
of 3,800 connections during the burst. The nodes were not pinned to cores, so this measures the Go scheduler and not the kernel's.

## Costs and remaining limits

A single reader, such as an export, at first got at most a quarter of the cores even on an idle node; request-coalescing.md lifts that. Look-ups,
receipts and submissions have a count but no CPU share. Refusals themselves cost CPU, so a client that ignores `Retry-After` or
floods TLS handshakes needs a firewall or a proxy.

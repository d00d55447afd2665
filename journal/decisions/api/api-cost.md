# The API's CPU cost per transfer

**Status:** In force. [JSON codecs](json-codecs.md) and [protobuf](protobuf.md) have since changed its figures.

## Problem

The largest member sends 1,600 to 12,000 transfers/s through its own node, which has about one core and also executes
everyone else's transfers. That leaves 625 to 83 µs per transfer for everything. Most arrive as one waiting POST each.

All figures are from a shared 32-core AMD EPYC virtual machine. The same benchmark varied by up to 60% between runs,
so compare only within a table.

## Request binding

A throwaway benchmark called one handler through `http.ServeMux`, without sockets: parse the query, decode a transfer,
encode the answer. Three alternating runs with `-cpu 1`, at a load average of 13:

| Option | 400 B memo, µs | 2 KB memo, µs | Allocations |
|---|---|---|---|
| huma's typed handler with schema validation | 19.7, 22.4, 23.2 | 54.1, 36.6, 50.8 | 55 |
| `encoding/json` | 8.3, 13.3, 12.6 | 28.1, 27.1, 28.4 | 25 |
| `go-json-experiment/json` | 5.9, 4.5, 6.2 | 8.1, 9.7, 9.5 | 10 |

The last is also the only one that refuses repeated fields and invalid UTF-8, so every path uses it. huma only routes and
generates `/openapi.json`. A hand-written parser was not built: decoding is 7% of the profile of a single POST.

## Whole requests

`GOMAXPROCS=1 go test ./internal/api -run xxx -bench . -benchtime 1x`. A child process sends the load over loopback, and
the figure is the server process's CPU time. POST includes memo encryption, the outbox with its fsyncs, execution and the
commit, but no consensus. Memos are one repeated character, which favors compression in the store. Single requests come
from 4,000 concurrent clients.

| Request | µs per transfer or entry, three runs |
|---|---|
| `/healthz`, the cost of `net/http` alone: HTTP/1.1 | 40, 54, 56 |
| The same over HTTP/2 | 55, 62, 62 |
| Single POST, 400 B memo, HTTP/1.1 | 141, 155, 161 |
| The same over HTTP/2 | 163, 198, 228 |
| Bulk of 1,000, 400 B memos | 30, 33, 37 |
| Bulk of 20,000, 2 KB memos | 90, 92, 92 |
| `/v1/ledger`, opening every memo | 10.7, 11.0, 12.0 |
| The same with `omit_memos` | 5.1, 5.2, 5.4 |
| Statement | 14.6, 15.0, 15.3 |

An earlier single run gave 98 and 146 µs for single POSTs, and 26 and 76 µs for bulk. So one core takes 4,000 to 10,000
single POSTs/s before it does any consensus work: enough for 1,600/s, and **not for 12,000/s**, which needs bulk requests.

I expected JSON to dominate. In the profile of single HTTP/2 POSTs the whole handler was 22%; the outbox's `fdatasync`
was 13%, and the HTTP/2 write scheduler 15%.

## Streams per HTTP/2 connection

The first version allowed 50,000 streams on a connection, so that one connection could hold every waiting request. That
was wrong. The scheduler of `net/http` walks the open streams for each frame, and a waiting request is an open stream with
nothing to write. Three runs, with the variants side by side and a client limited to 64 connections; µs per transfer:

| Stream limit | 4,000 waiting | 16,000 waiting |
|---|---|---|
| 50,000 | 187, 199, 252 | no run finished within a timeout of 100 s |
| 1,000 | 183, 206, 246 | 177, 178, 187 (16 s per run) |
| 250 | 154, 160, 195 | 154, 161, 181 |

The limit was first 1,000, so that a client with few connections could hold many requests. It is now 250, which is 10 to
20% cheaper, because the largest member's CPU proved to be the tightest resource (cluster-runs.md). The constant-time random scheduler of `golang.org/x/net/http2` was not measured:
custom schedulers are deprecated there, and unsupported with Go 1.27.

## Memory of bulk requests

A bulk body is decoded as a stream, and each memo is encrypted at once, so the text of the body is never held. The answer
is streamed too, and decrypts each memo again. That is 9% of the bulk profile; keeping the plaintext instead would hold
another 41 MB for the largest request. `omit_memos` skips it. Large requests share a budget of 128 MiB. Peak resident
memory was not measured.

## Not tried

An HTTP server other than `net/http`.

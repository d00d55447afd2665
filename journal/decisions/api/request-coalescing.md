# The cost of a submitted transfer and of an event

**Status:** In force.

## Problem

Release 0.1.0 spent 380 µs of a node's CPU on each waiting request at 2,000/s, and an event stream lagged from 40,000 events/s. The
limits are 60 µs through the Go client, 250 µs with plain HTTP, and 100,000 events/s.

## Method

A devnet of 4 nodes shares 4 cores, with `GOMAXPROCS=2`. One member pays another 2,000 times per second with 400 B memos, for 5 s
after a warm-up, and every response is checked. The figure is the submitter's CPU time above that of a node that is no party. Events
are a replay of 160,000 through the Go client. The machine had 32 cores and a load average of 30 to 150, so rates are lower bounds and
differences under 20% are noise.

## Result

Three alternating pairs. The Go client is compared with release 0.1.0 over HTTP/1.1, which is what its client sent here.

| Path | Release 0.1.0 | Now | Ratio |
|---|---|---|---|
| Go client, µs | 209, 171, 264 | 53, 48, 57 | 0.25, 0.28, 0.22 |
| One request each, HTTP/2, µs | 285, 194, 315 | 205, 197, 213 | 0.72, 1.02, 0.68 |
| One request each, HTTP/1.1, µs | 209, 171, 264 | 242, 212, 235 | 1.16, 1.24, 0.89 |
| Event, node, µs | 11.3, 11.7, 12.0 | 11.9, 12.8, 12.6 | 1.05, 1.09, 1.05 |
| Event, client, µs | 9.0, 7.9, 10.1 | 9.1, 8.9, 10.1 | 1.01, 1.13, 1.00 |
| Thousand events/s | 84, 61, 73 | 68, 32, 76 | 0.81, 0.53, 1.04 |
| The same with `GOMAXPROCS=4` | 50, 44, 50 | 58, 80, 21 | 1.17, 1.83, 0.42 |

**The event limit was not shown**: the best run, at a lower load, gave 97,000/s. HTTP/1.1 is no cheaper than it was, because tokens, the
submission log and monitoring took what the changes gained.

The roofline of a transfer is about 25 µs, estimated from the profile: JSON in and out 8, hashes and encryption 5, two log writes 5,
the outbox and the history 7. An event's is about 6 µs: JSON 3, the memo and the operation's hash 2, copies 1.

## Coalescing in the client

| Option | Verdict |
|---|---|
| Merge calls into `/v1/transfers/bulk` | No. Its rows are ordered, so one that awaits funding holds others, and it responds only when all are terminal. |
| Bulk without a wait, with outcomes from the event stream | No. Every client process would decode all of its member's events. |
| One long bidirectional stream | A prototype was only 3 to 12% below bulk at equal batching, and proxies buffer request bodies. |
| A short request with unordered rows and one response line each | Chosen. Alone: 275 µs (HTTP/1.1) and 368 µs (HTTP/2) to 65 µs. |

The coalescer replaces one attempt, below the retry loop, so retries, waits and errors are the same code. A token bucket admits the
requests, so a lone call, a few simultaneous ones or a low rate is not delayed. If a whole group is refused permanently, as by release
0.1.0 or a proxy, each call sends its own request.

## Plain requests

The handler is a quarter of the profile. Most of the rest is threads that sleep and wake.

| Change | Before and after, one run each |
|---|---|
| A connection with 64 requests in progress is read every 5 ms, with `SO_RCVLOWAT` raised in between | HTTP/2: 346 to 290 µs |
| 10 ms instead, log records written in batches, and one wakeup per request instead of two. Not measured apart. | HTTP/2: 290 to 205; HTTP/1.1: 305 to 242 |

Pacing cannot help HTTP/1.1, where each request has its own connection. That would need a poller beside Go's, which [came later](request-pacing.md).

## Events

The API's CPU budget and the new member history had together reduced a stream on 2 cores to 26,000/s.

| Change | Before and after, one run each |
|---|---|
| One open file and one index query per page; validate UTF-8 before converting it | 19.4 to 17.0 µs, and 19.4 in a second run |
| Read only the entries that fit in a step, instead of 1,000 for 310; lend idle cores to the worker pools | 17.0 to 9.9 µs; 26,000 to 97,000/s |
| Encode half of a step on a second idle core | 2 to 3 µs more. The gain is uncertain: see the last row of the result. |
| Client: a 64 KiB buffer, and one timer reset per read | No measurable change |

I expected JSON to dominate, but it was a quarter; reading every entry three times cost more. The faster JSON libraries use `unsafe` and were not tried. Memo
encryption is unchanged: it is about 2 µs, most of it hashes that the format fixes. The client's decoder is the next limit, near 110,000/s.

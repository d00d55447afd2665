# Unread HTTP/2 responses took gigabytes without a token

**Found by** an independent tester (a model), testing access.

**How it showed.** 530 connections with a flow control window of 0 and 250 requests each took 2.3 GiB.

**Cause.** net/http sends the end of a response after the handler has returned, where no limit counted the stream.

**Fix.** The handler flushes each HTTP/2 response itself, so an admitted request keeps its slot until then. Every other write, and every large one outside the memory budget, is counted in bytes. At the limit the node closes the connection of the oldest write: a refusal would be one more unread response. Connections without a token have their own limit, so they cannot displace others. Every write has the deadline of 30 s.

net/http responds to a malformed request without calling the handler. Only `ConnState` shows those streams, so at most 128 HTTP/2 connections without a token may have open streams. A connection that has presented a token is outside that limit, which was [a bug of its own](token-malformed-http2-exhausts-memory.md). The frame buffer of a connection is 16 KiB instead of 1 MiB.

**Cost.** Each HTTP/2 response has one more empty frame and one more deadline. In two alternating runs of `BenchmarkSubmit` on a loaded machine, a single transfer over HTTP/2 took 243 and 249 µs of CPU instead of 229, and `/healthz` 110 µs instead of 80.

**Tests.** `TestUnreadResponsesWithoutATokenAreBounded`, `TestUnreadResponsesToMalformedRequestsAreBounded`, `TestEveryResponseHasAWriteDeadline`. The reproducer peaks at 249 MiB.

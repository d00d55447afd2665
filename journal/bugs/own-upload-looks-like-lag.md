# The client took its own large request for a lagging node

**Found by** an independent tester (a model), testing clients' records under faults.

**How it showed.** With `SecondaryNodes`, HTTP/2 and a link of 10 Mbit/s, a request of 4,000 transfers was cancelled at each node in turn. The rows paid, and the call never returned.

**Cause.** The probe of `/readyz` waited behind the body in the one connection, while the idle other node reported later slots.

**Fix.** Probes have their own connections, as they always had over HTTP/1.1.

**Cost.** One more connection per node. A dead connection of the requests is now found by its pings (`probe-hides-dead-connection.md`). A custom `RoundTripper` cannot be copied, and still shares its connections.

**Test.** `TestProbeDoesNotWaitBehindARequestOnOneHTTP2Connection`. The reproducer passes.

**Left.** At 4 Mbit/s, some runs still cancel the request once, although no ping fails. The probes cross the same full queue, so a lost packet probably delays one beyond 700 ms.
`TestKnownIssueDelayedProbeCancelsAnUpload` shows that with a delayed probe. The client cannot tell it from a paused node.

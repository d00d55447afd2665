# HAProxy redispatched a refused connection to the same node

**Found by** an independent tester (a model), testing the fixes of the packaged HAProxy. The fix of [haproxy-resolves-names-only-at-start](haproxy-resolves-names-only-at-start.md) caused it, and no release has it.

**Symptom.** After a crash of the primary, every request got 503 until the second failed health check: 2 to 6 of 30 requests in the following second, in 3 of 3 crashes. With the configuration of 0.4.0, none failed.

**Cause.** A redispatch avoids only the server that has just failed, and `balance first` then takes the first other one. That was `primary_dns`, the same node, so the retries alternated between its two servers.

**Fix.** `secondary` follows `primary`. A `use-server` rule keeps a moved primary ahead of the secondary.
That rule first asked for the state of the backend's own server, and never applied: `srv_is_up` is true for a server that only tracks another.

**Cost.** None. While only the secondary has moved, a crash of the primary still gives those 503s until HAProxy is reloaded.

**Tests.** `TestRefusedConnectionIsRedispatchedToTheOtherNode` and `TestMovedPrimaryPrecedesTheSecondary`. The tester's script passes.

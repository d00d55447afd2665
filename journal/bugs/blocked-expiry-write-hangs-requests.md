# A blocked fsync of an expiry held every request

Found by an independent tester (a model), testing the fixes of storage. The reproducer was `blocked-expiry-write-hangs-requests`.

**Symptom.** While one fsync of `outbox/expiries` did not return, submissions got no response, also after their `timeout`.

**Cause.** The resolver wrote expiries while it held the outbox's mutex. It wrote unknown outcomes to the archive in the same way.

**Fix.** Both writes run without the mutex. The attempt stays `pending` meanwhile, and its expiry is no event before it is durable. An extension gets 503,
since the stored expiry would otherwise become an event after the extension's acknowledgment.

**Rejected.** Stopping the node after 4 s turns one slow fsync into an outage. A mutex that requests can abandon needs an error path in each of its users.

**Cost.** None on a healthy disk. The node still applies no later commit while the write is blocked, so it fails `/readyz` and soon refuses new transfers.

**Tests.** `TestBlockedWriteOfAnOutcomeHoldsNoRequest`. The reproducer took only `expired` or no response for a verdict. A copy that also takes a 202 while the status names the blocked write passes.

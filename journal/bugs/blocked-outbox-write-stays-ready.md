# Bug: blocked-outbox-write-stays-ready

**Found by** an independent tester (a model), testing faults outside the node.

**Symptom.** While an fsync of the outbox hung, the node stayed ready and its submissions got no response.

**Cause.** Nothing bounded the wait, and readiness never asked the outbox.

**Fix.** `writemonitor` observes the writes of the log, the expiries, the counter legs and the tokens. After 4 s, `/readyz` fails and the status warns. For the outbox, new operations are refused, and requests that wait for the log get the retryable 503.

**Cost.** An fsync of over 4 s interrupts its requests. A request for a counter leg gets the 503 too, and its write continues in the background (`TestBlockedCounterLegWriteEndsItsRequests`). The write of an expiry has [its own entry](blocked-expiry-write-hangs-requests.md).

**Tests.** `TestBlockedSyncIsAFaultAndEndsWaitingRequests`.

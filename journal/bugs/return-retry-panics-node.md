# The new attempt of an expired return stopped the node for good

Found by an independent tester (a model), testing the ledger. The reproducer is `return-retry-panics-node`.

**Symptom.** The node panicked, and every later start failed to decode its outbox.

**Cause.** The outbox added the predecessor after it had validated the operation, so the extensions could exceed their maximum.

**Fix.** The size is checked after that change, and the request gets 422. The restore skips such an item in a log of 0.2.0. It was never sent, so its ID stays `expired`.

**Cost.** Such a return needs a new ID.

**Tests.** `TestAttemptWithoutRoomForItsPredecessorIsRefused`, `TestLogWithAnOversizedAttemptRestoresTheOthers`.

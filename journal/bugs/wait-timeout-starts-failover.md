# Bug: wait-timeout-starts-failover

**Found by** an independent tester (a model), testing the clients.

**Symptom.** One caller's deadline during a wait moved every call to another member's node.

**Cause.** Any retryable error advanced the shared position.

**Fix.** The own node counts as down only after a network error, a proxy's 5xx, `syncing` or `stalled`. A caller's deadline starts a probe instead.

**Cost.** Callers with deadlines below 2 s leave a paused own node only after that probe.

**Tests.** `TestOneCallDoesNotMoveOthersFromAHealthyOwnNode`.

# Bug: client-cannot-fail-over-to-released-node

**Found by** an independent tester (a model), testing upgrades.

**Symptom.** A stream that failed over to a node of 0.1.0 ended with HTTP 400.

**Cause.** The client sent `position`, `wait=reserved` and a cursor with a ledger ID, which that release refuses.

**Fix.** After such a refusal the request is sent again without the parameter. The client then checks the cursor's ledger against the node's genesis itself. Deciding by the protocol version would need an epoch that the client may not have.

**Cost.** Two requests for each such call, at a node of 0.1.0 only.

**Tests.** `TestCallsFailOverToANodeOfTheFirstRelease`.

# On version 3, a revoked token's unsent transfer paid

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A secondary acknowledged a thief's transfer and crashed. It returned after the revocation, and paid 900,000 USD.

**Cause.** Version 3 has no fence, and the outbox resent its records without looking at their credentials.

**Fix.** A restarted node holds its records until it is current. On version 3 it then withholds those of revoked tokens, which expire.

**Open.** A batch that a node has already sent, or that a running node resends, and a counter leg can pay until they expire. No entry of version 3 ends them, so the revocation still gets 503 and says so.

**Cost.** A request with `after` that waits for all earlier rows also waits for that expiry.

**Test.** `TestRestartedNodeSendsNoTransferOfARevokedTokenInVersion3`.

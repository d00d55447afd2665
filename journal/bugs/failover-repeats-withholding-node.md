# Bug: failover-repeats-withholding-node

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A batch waited twice at a node that could not finalize it, and took over 12 s.

**Cause.** The call advanced from the endpoint at which it had started, not from the one that responded.

**Fix.** Each call has its own `endpointSelector`. The client shares only whether the own node is down, and at which failover node to start.

**Cost.** None.

**Tests.** `TestBatchVisitsAWithholdingNodeOnce`.

# Bug: failover-never-reaches-second-node

**Found by** an independent tester (a model), testing the clients.

**Symptom.** `SubmitBatch` alternated between a refusing own node and a silent one.

**Cause.** A probe reset the shared position while the call was waiting.

**Fix.** Each call has its own `endpointSelector`. The client shares only whether the own node is down, and at which failover node to start. The timeout at a silent node doubles instead of jumping to 30 s, and after a refusal the call skips silent nodes.

**Cost.** None.

**Tests.** `TestBatchPassesASilentNodeWhileTheOwnNodeRefuses`, `TestRefusalOfAFailoverNodeDoesNotReturnToASilentOwnNode`.

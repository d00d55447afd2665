# Bug: lookup-stays-on-isolated-failover-node

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A waiting look-up never left a node that was cut off.

**Cause.** Only failures advanced the endpoint.

**Fix.** Between its rounds, a wait moves to the next failover node. It stays at the own node, or returns to it, while `/readyz` shows that to be current.

**Cost.** One probe for each round of 6 s at the own node.

**Tests.** `TestWaitingLookupLeavesACutOffNode`.

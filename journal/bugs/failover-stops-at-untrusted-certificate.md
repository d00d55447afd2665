# Bug: failover-stops-at-untrusted-certificate

**Found by** an independent tester (a model), testing the clients.

**Symptom.** One failover node's bad certificate, or its 404, ended a call.

**Cause.** Permanent errors returned before the failover.

**Fix.** A certificate error of any node moves the call on. A failover node's absence is the result of a look-up only after the other failover nodes, and never that of a batch.

**Cost.** A look-up of an unknown ID asks every failover node.

**Tests.** `TestEveryCallPassesAFailoverNodeThatCannotServeIt`.

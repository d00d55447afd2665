# Bug: failover-refuses-bic

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A look-up or stream that named a member by its BIC ended with `ErrUnverified` at an honest failover node.

**Cause.** The client compared the caller's text with the name in the receipt.

**Fix.** It resolves a BIC or clearing ID in the latest proven configuration, and accepts a `ClrSysRef`.

The first fix missed a BIC with an unregistered branch code. The client now maps it to the head office by the node's rule.

**Cost.** None.

**Tests.** `TestFailoverTakesABICAndAClearingReference`, `TestFailoverTakesAnUnregisteredBranchBIC`.

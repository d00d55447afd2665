# Bug: failover-refuses-bic

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A look-up or stream that named a member by its BIC ended with `ErrUnverified` at an honest failover node.

**Cause.** The client compared the caller's text with the name in the receipt.

**Fix.** It resolves a BIC or clearing ID in the latest proven configuration, and accepts a `ClrSysRef`.

**Cost.** A BIC with an unregistered branch code, which a node maps to the institution, is still unverified.

**Tests.** `TestFailoverTakesABICAndAClearingReference`.

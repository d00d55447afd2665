# A relayed expiry became undetermined after pruning

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `relayed-expiry-becomes-undetermined`.

**Symptom.** A pruning node gave 503, "the debtor's node has not confirmed that", for good.

**Cause.** It took a marker that had left its ID index for an absent one.

**Fix.** A stored expiry is reported only if [`Store.ResolveID`](../decisions/payments/id-resolution.md) covers its lifetime. Otherwise the look-up gives 410.

**Cost.** None.

**Tests.** `TestRelayedExpiryIsUnknownOnceItsMarkerIsPruned`.

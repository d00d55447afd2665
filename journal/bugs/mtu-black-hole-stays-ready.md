# Bug: mtu-black-hole-stays-ready

**Found by** an independent tester (a model), testing faults outside the node.

**Symptom.** A node whose full-size packets were dropped stayed ready, and all its transfers stayed pending.

**Cause.** Readiness considered only what the node receives.

**Fix.** `/readyz` fails once ledger time has passed the node's sends by 3 s, it is still resending, and none of its own batches has become final or drawn a quota notice. Batches are compared by digest, so a payment that the other node makes does not clear the fault. The node refuses nothing, because a new batch that gets through is what clears it.

**Cost.** If the other node pays everything, the fault ends after 30 s, and payments are then late once more.

**Tests.** `TestUndeliveredBatchesAreAFaultUntilOneIsFinal`, `TestOnlyResendsThatTheLedgerPassesAreADeliveryFault`.

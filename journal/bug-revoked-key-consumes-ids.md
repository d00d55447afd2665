# A revoked payment key made an unsent ID final

Found by an independent tester (a model), testing known issues. The reproducer is `revoked-key-consumes-ids`.

**Symptom.** The debtor's node wrote a marker for a forwarded batch of the revoked key, and the marker's ID, which a future payment was to use, read `final`.

**Cause.** Markers share the key space of payments, and a marker passed for a payment.

**Fix.** [`Store.ResolveID`](id-resolution.md) reports that ID as absent, and a payment with it gets 422 with the cause. This is partial: the ID stays unusable for one duplicate window, until markers have their own key space.

**Rejected or failed.** Adopting no batch of a revoked key would leave honest relayed transfers without a terminal status, which `TestForwardedBatchOfARevokedKeyGetsItsMarkerAfterTheRotation` requires.

**Cost.** None.

**Tests.** `TestMarkerNeverPassesForAPayment`.

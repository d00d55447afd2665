# The marker of a marker made an unpaid ID final

Found by an independent tester (a model), testing the ledger. The reproducer is `marker-of-marker-reports-final`.

**Symptom.** After an outage of a secondary node, an unpaid transfer read `final` on every node.

**Cause.** The primary adopted the secondary's expired marker as an attempt and wrote a marker for it, whose ID is the transfer's.

**Fix.** A marker is never an attempt: not when forwarded, signed by a client or restored from the log. On ledgers that have such an entry, [`Store.ResolveID`](../decisions/payments/id-resolution.md) does not count it, and the ID reads `expired` with the attempt that it holds.

**Cost.** Such an ID gets 422 until the entry has left the duplicate window, because the ledger would discard the attempt. It can be paid afterwards.

**Tests.** `TestMarkerOfAMarkerLeavesTheTransferExpired`, `TestNodeTakesNoMarkerAndNoCollidingID`, `TestPendingTransferExpiresIfAMarkerTakesItsID`, `TestForwardedMarkerGetsNoMarker`.

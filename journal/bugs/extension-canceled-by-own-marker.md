# A node's own marker canceled an extension that it had acknowledged

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `extension-canceled-by-own-marker`.

**Symptom.** An extension got 202, and the transfer then read `expired` with the old expiry.

**Cause.** The outbox extended an attempt whose marker it had already requested.

**Fix.** On version 2 such an extension gets 503, as do the later new rows of its request, and its repeat is a new attempt. Another member's node does the same during its first forward to a live node of the debtor.

**Rejected or failed.** Refusing on version 1 too failed `TestLaterAttemptExtendsARestoredPendingOne`, rightly: that marker cancels nothing.

**Cost.** One more request.

**Tests.** `TestExtensionIsNotAcknowledgedWhileItsMarkerIsInTransit`, `TestNoRowIsAdmittedAfterOneThatAwaitsItsMarker`, `TestRelayTakesAnExtensionWhileTheDebtorDoesNotRespond`.

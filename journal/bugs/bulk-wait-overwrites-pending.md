# Bug: bulk-wait-overwrites-pending

**Found by** an independent tester (a model), testing the clients.

**Symptom.** Found by reading: a bulk wait replaced an item's `pending` by the refusal of its repeat, and returned no error.

**Cause.** `repeatUntilResolved` stored each response, whatever it knew.

**Fix.** An acknowledged item keeps its state, unless the refusal is an ID conflict. The call sends the other items and then returns the refusal. A known reservation is not replaced by the `pending` of a node that is behind.

**Cost.** None.

**Tests.** `TestRefusedRepeatKeepsTheAcknowledgedState`, `TestWaitKeepsAReservationThatALaterNodeHasNotSeen`.

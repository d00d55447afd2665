# The repeat of a pending acceptance got 422

Found by an independent tester (a model), testing with a record of clients' requests.

**Symptom.** Once `settle_by` had passed, the unchanged repeat of a pending acceptance got a permanent `TM01`.

**Cause.** It counted as a repeat only with an expiry up to the stored one, which the node itself had lowered to the deadline.

**Fix.** Every known ID is a repeat, and the head is read before the look-up. It costs nothing.

**Test.** `TestRepeatOfAPendingAcceptanceGetsItsStateAfterSettleBy`.

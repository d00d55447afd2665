# A removed member's node reported a decided transfer as reserved

Found by an independent tester (a model), testing the ledger. The reproducer is `removed-debtor-stays-reserved`.

**Symptom.** It gave `reserved` with a past deadline for good.

**Cause.** The node's ledger ends at the removal, and the decision is a later entry.

**Fix.** A look-up or repeat gets 410 with the position, and names another member's node. This is partial: listings and `reserved_amount` show the state at the removal. Releasing the reservations with the removal changes execution.

**Cost.** None.

**Tests.** `TestRemovedMemberDoesNotReportAReservationAsOpen`.

The reproducer sometimes fails its set-up, also on release 0.2.0: it asks a third node for the acceptance without waiting for that node's commit.
With `wait=final` in that request it showed the bug on 0.2.0, and passed 4 of 4 runs with the fix.

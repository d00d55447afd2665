# A removed member's node reported a decided transfer as reserved

Found by an independent tester (a model), testing the ledger. The reproducer is `removed-debtor-stays-reserved`.

**Symptom.** It gave `reserved` with a past deadline for good.

**Cause.** The node's ledger ends at the removal, and the decision is a later entry.

**Fix.** A look-up or repeat gets 410 with the position, and names another member's node. This is partial: listings and `reserved_amount` show the state at the removal. Releasing the reservations with the removal changes execution.

**Cost.** None.

**Tests.** `TestRemovedMemberDoesNotReportAReservationAsOpen`.

The reproducer sometimes fails its set-up, also on release 0.2.0: it asks a third node for the acceptance without waiting for that node's commit.
With `wait=final` in that request it showed the bug on 0.2.0, and passed 4 of 4 runs with the fix.

## Listings

The reproducer of the remainder is `removed-debtor-lists-stale-reservation`.

**Fix.** On every protocol version, a listing at that node ends before such a transfer, and the page that starts with it gets the same 410 with its position. The cursor one below continues the listing. Balances and `reserved_amount` name their checkpoint, at which they are true.

**Rejected.** Releasing the reservations with the removal. The removed node reads only up to that chain block, whose timeouts precede its votes and are limited to 2,000, while one debtor can have 87,000 reservations. It would also take from creditors the payments that they are about to accept. Omitting the row would suggest that the transfer was never made.

**Tests.** `TestRemovedMemberDoesNotReportAReservationAsOpen` now has a transfer on each side of the reserved one. The reproducer passes.

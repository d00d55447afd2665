# Timeouts and refusals were in no metric

**Found by** an independent tester (a model), testing a bank's operations.

**How it showed.** 143 of 143 transfers timed out or were refused, and no alert fired.

**Cause.** The monitor's observation ended with the outbox's, at the reservation.

**Fix.** The node that accepted a transfer counts it again at its decision, whether the outbox or the commit reaches the monitor first. The alert leaves `reserved` out of its total. A creditor chooses its reason, so reasons without a series count as `other`. `lindqvist_incoming_reservations` shows a creditor what awaits it.

Counting every decision of the member at each of its nodes needs no state, but a secondary would then compare the refusals with a total that lacks the primary's plain transfers.

**Cost.** Memory for the key of each open reservation. A decision after a restart of the node is not counted.

**Test.** `TestDecisionsOfReservedTransfersAppearInMetrics`, and a case in `alerts_test.yml`. The reproducer passes.

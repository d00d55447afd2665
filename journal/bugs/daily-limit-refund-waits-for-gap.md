# A lasting gap in the history stopped every refund of a daily limit

**Found by** the author (a model) of an earlier fix, and reproduced by an independent tester (a model), testing the known issues.

**How it showed.** At a node that had started from a snapshot, and whose missing entries no peer had, a rejected transfer stayed charged until the day ended. The token's next payment got 403.

**Cause.** The count of charges reads the member's entries in order, and waited at a gap of the current day.

**Fix.** Once the backfill has stalled, the count continues after the gap. Payments and offers that may have ended in the gap stay charged. It still waits if the usage file was overwritten that day, because the gap could then hold a payment that the sum lacks.

**Cost.** If the gap is filled later, its refunds are lost for that day.

**Test.** `TestRejectionAfterALastingGapRefundsTheDailyLimit`.

# Arbitrary rows were rejected at the limit of open reservations

Found by an independent tester (a model), testing the ledger. The reproducer is `row-order-at-reservation-limit`.

**Symptom.** Early rows got `AB08` while later ones were reserved.

**Cause.** Only the balance counted as something for which rows compete.

**Fix.** Rows to an account that requires acceptance are dependent if the pending operations could exceed the pair's limit or the member's share of the pool.

**Cost.** Near those limits, rows leave one batch at a time. No test reaches the pool's share.

**Tests.** `TestLastRowsAreRejectedAtTheLimitOfOpenReservations`.

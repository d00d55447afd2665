# Through a failover node, a reservation's event had its later refusal's `retry_id`

**Found by** an independent tester (a model), testing the clients.

**How it showed.** The event of a transfer that was reserved and later refused had a `retry_id`, and lacked `settle_by`.

**Cause.** The client undid the decision by copying two details, instead of removing the decision's.

**Fix.** It clears the decision's position, time and `retry_id`, and keeps the rest.

**Cost.** None.

**Test.** `TestEventOfAReservationDoesNotShowItsLaterRefusal` compares the whole event with the own node's. The reproducer passes.

# A row that was refused retryably did not hold back the later ones

Found by an independent tester (a model), testing with a record of clients' requests.

**Symptom.** Row 1 got 503 for its `settle_by` or its duplicate check. Row 2, which it funded, was rejected with `AM04` for good.

**Cause.** The API and the outbox each had a list of the errors that postpone later rows, and both were incomplete.

**Fix.** Both lists are gone. A row postpones the later new rows exactly if the problem that the client gets for it is `retryable`, whether the builder, the token's limits or the outbox produced it.
The API passes that predicate and the first such item to the outbox. Repeats still get their state. Decisions of open reservations are not held, because they would time out.

**Cost.** A row that stays refused, such as a retry before the activation of version 4, keeps the later rows of its request from being sent.

**Tests.** `TestNoRowFollowsAnItemThatAReadyNodeRefusesRetryably`, `TestNoRowOvertakesOneThatIsRefusedRetryably`.

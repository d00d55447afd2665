# `/v1/positions` refused a later `from` permanently

Found by an independent tester (a model), testing the ledger's rules.

**Symptom and cause.** A `from` that the checkpoint had not reached was treated as an invalid parameter, with a permanent 400.

**Fix.** It gets the retryable 409 `not_final`, as for a statement. It costs nothing.

**Test.** `TestPositionsFromALaterTimeAreRefusedRetryably`.

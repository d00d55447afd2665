# An expected-failure test built two different geneses

**Found by** a model that repeated the package.

**Symptom.** `TestKnownIssuesOfTheRecoveryStillShow` reported in 4 of 327 runs that `cursor-after-total-loss-skips-credits` no longer shows.

**Cause.** The test starts two ledgers, which must have one genesis. Each took the current second as its start time. If a second ended between them, the node rightly refused the cursor as one of another ledger.

**Fix.** Both get one start time. The test then passed 300 of 300 runs, and 3 of 3 with a pause of 1.1 s between the ledgers. The product is unchanged.

# Bug: failover-receipt-ignores-attempt

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A failover node made `GetReceipt` return the first attempt's rejection for a paid ID.

**Cause.** The verifier checked only the debtor and the ID.

**Fix.** `checkSelection` requires `Position`, an entry after `RetryOf`, and without `Position` an entry that no attempt can follow. Look-ups use the same function.

**Cost.** While the own node is down, the receipt of a lack of funds needs `Options.Position`.

**Tests.** `TestFailoverNodeCannotPassOffAnEarlierAttempt`.

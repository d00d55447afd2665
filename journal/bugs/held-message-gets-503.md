# A throttled message got 503, and its valid payment was rejected at the secondary node

**Found by** an independent tester (a model), testing the fixes of payment files and messages. The fix of [partly-paid-message-is-final-refusal](partly-paid-message-is-final-refusal.md) caused it, and no release has it.

**Symptom.** Two separate single payments with equal content were sent at once through a Go client with a secondary node. The ledger rejected the second with `AM05`, in 4 of 4 pairs. With only the primary, all were paid.

**Cause.** The node holds such a row back with 429, which a client repeats at the same node. A row with a retryable refusal has the status `unknown`, which counted as sent, so every 429 of a transaction became 503.
The client took that to the secondary, which did not know the pending payment.

**Fix.** A row that got only 429 does not count as sent.

**Open.** A request that has stored a transaction still gets 503, so that its client knows of the doubt. A held row [causes that](held-file-lets-export-pay-first-row.md) only beyond the first 256 rows. It can then be rejected at the other node, and needs a retry.

**Test.** `TestThrottledMessageThatStoredNothingKeepsItsStatus`. The tester's script passes.

# A transaction that was reported `RJCT` was paid without a retry

Found by an independent tester (a model), testing the fixes of payment files. The reproducer is `unsent-rejection-is-paid-without-retry`.

**Symptom.** An unsent transaction got `RJCT` `TM01`. The message with a later deadline then paid it without `retry_rejected`.

**Cause.** The fix of `deadline-hides-paid-transactions` reported `expired` for an ID under which nothing is stored, so the next plan saw an unused ID.

**Fix.** It is `refused`, which is `PDNG` with `TM01`, as for a new message whose deadline has passed. Keeping `RJCT` would need an entry on the ledger for the ID.

**Cost.** Such a message gets 202 in every repeat, and the sender must read the reason.

**Tests.** `TestPassedDeadlineRefusesOnlyItsUnsentTransaction`, which expected `RJCT` before.

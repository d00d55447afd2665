# Later rows overtook a row with a dated ID

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** A row whose ID was dated just beyond the checkpoint's lifetime got 503, and the next row took its funds.

**Cause, fix and cost.** The outbox's list of postponing errors lacked that one. [Every retryable error](refused-row-is-overtaken.md) now postpones.

**Test.** `TestNoRowOvertakesOneThatIsRefusedRetryably`.

# One passed deadline hid the report of a partly paid message

Found by an independent tester (a model), testing earlier leads. The reproducer is `deadline-hides-paid-transactions`.

**Symptom.** Every repeat got 422, although one transaction was paid.

**Cause.** A payment that could no longer be sent was a defect of the whole file.

**Fix.** Once a file has an attempt, it is that payment's result: `refused`, for a deadline (`TM01`; at first `expired`, see `unsent-rejection-is-paid-without-retry`), an `expires_at`, a future start or an inactive creditor.

**Cost.** Such a row that is appended to a started file no longer stops the other appended rows.

**Tests.** `TestPassedDeadlineRefusesOnlyItsUnsentTransaction`, `TestStartedFileReportsARowThatCanNoLongerBeSent`.

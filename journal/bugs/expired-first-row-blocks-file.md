# An expired first row blocked its file

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `expired-first-row-blocks-file`.

**Symptom.** No rerun sent the other rows.

**Cause.** The expired row stayed the end of a stage that nothing could complete.

**Fix.** A stage end that had expired before the plan is on the ledger through its marker, which holds the label. That label then fixes the unsent rows, while unpaid ones can still be corrected. In version 1, the marker of ordinal 128 is always looked up. Passing the label to the second row was rejected: a concurrent retry of the first would not meet it.

**Cost.** After the first row has expired, the unsent rows can no longer be edited under that reference.

**Tests.** `TestRowsAfterAnExpiredStageEndAreSent`, `TestExpiredFirstRowCanBeCorrectedButTheOthersCannotMove`.

**Reproducer.** It stops the peers before its first run. A node that is cut off now refuses submissions at once, so it ends without a verdict. A copy that
pauses the peers instead passes, and shows the bug in release 0.2.0.

# Bug: csv-statement-claims-current

**Found by** an independent tester (a model), testing payment files.

**Symptom.** `Checkpoint-Is-Current` was true for a checkpoint of up to 30 s.

**Cause.** The header had the node's state, without the checkpoint's age.

**Fix.** It is `is_current` of the statement.

**Cost.** None.

**Tests.** `TestCSVStatementOfAnOldCheckpointIsNotCurrent`.

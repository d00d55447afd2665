# A cancellation let pending rows pay, and exited with 0

**Found by** an independent tester (a model), testing payment files.

**Symptom.** `transfer --cancel` during a short stall printed "Stopped payments: 0" and exited with 0, while all rows were paid after it had started.

**Cause.** It first passed a barrier, which becomes final after the node's pending rows, and then omitted every paid row.

**Fix.** It cancels what the node lists at once, even at a checkpoint that is not current, since cancelling an ID is always safe. After the barrier it lists again. A row that was paid in between is a result and fails the command,
and so do the paid rows if nothing else is left. The summary always counts the paid rows.

Failing for any paid row was rejected: the manual's way to correct a partly paid file starts with this command. Listing twice without a filter would have consumed two retry IDs per row.

**Cost.** The look-ups run twice. `POST /v1/file-cancellations` lists the paid rows of a finished file instead of nothing.

**Tests.** `TestCancellationFailsIfAPendingRowPaysMeanwhile`, `TestCancellationInAStallIsStoredAtOnce`.

# A cut-off node reported a paid transaction as rejected

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `stale-node-reports-paid-row-rejected`.

**Symptom.** It gave `RJCT` for a transaction whose retry another node had paid, and `--dry-run` showed paid rows as `unsent`.

**Cause.** A 404 counted as an unused ID, whatever its checkpoint.

**Fix.** Only a 404 at a current checkpoint proves absence, and `/v1/transfers/known` keeps the other IDs. A message gets 503. The command waits for the node within its `--timeout`.

**Cost.** No new file or message is accepted while the node's checkpoint is not current. Before, a stalled node could store up to 64 rows.

**Tests.** `TestStalledNodeReportsNoRejectionThatARetryMayHaveFollowed`, `TestFileWaitsForACurrentCheckpoint`.

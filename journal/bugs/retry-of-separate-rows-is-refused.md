# The retry of rows that had passed the check was refused

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** Two rows of a file with IDs lacked funds. `--retry-rejected` refused them with `AM05`, because they equalled the file's deleted paid rows, or separate payments that the first run had passed. Release 0.4.0 pays them.

**Cause.** A regression from [retry-pays-export-of-old-command](retry-pays-export-of-old-command.md). The plan cannot see which release sent an attempt, so it counted every earlier payment again, against only the rows to retry.

**Fix.** The node sees the attempt's origin, which release 0.4.0 leaves zero. It reports no separate payment for a retry whose previous attempt has an origin, follows that payment, and failed after execution's check.
The cached result of a search holds the retry IDs, because equal rows with other IDs share it.

**Cost.** One map entry per such attempt during a request. The retry of an attempt by release 0.4.0, or of one that expired or was cancelled, can still need a flag.

**Tests.** `TestRetryPassesTheEqualPaymentsThatItsAttemptPassed`. `TestRetryDoesNotPassTheEqualPaymentsAfterItsAttempt` and `TestRetryOfAnUncheckedExportIsRefused` guard the other direction.

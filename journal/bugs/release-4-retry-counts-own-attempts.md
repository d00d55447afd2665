# The command of 0.4.0 could not retry a file with equal rows and one separate payment

**Found by** an independent tester (a model), testing the fixes of payment files. The fix of [release-4-command-pays-export](release-4-command-pays-export.md) caused it, and no release has it.

**Symptom.** Such a file was rejected for lack of funds, and its retry sent nothing.

**Cause.** For equal rows the search returns the latest unpaid attempt, which belongs to another row. The node took it for evidence of a repeated file.

**Fix.** It omits every attempt that a row of the request retries.

**Limit.** That command's retry is still refused if its file was first sent with the flag, or has lost paid equal rows. The current command has a flag with a bound for that.

**Tests.** `TestRetryOfRelease040DoesNotCountTheAttemptsOfItsEqualRows`, `TestRetryOfRelease040DoesNotCountTheAttemptOfACorrectedRow`.

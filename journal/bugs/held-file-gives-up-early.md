# A file that waited for an equal row gave up before that row was final

**Found by** an independent tester (a model), testing the fix of [concurrent-files-reject-separate-payment](concurrent-files-reject-separate-payment.md). No release has that fix.

**Symptom.** With two signers paused for 6 s, a file with a row equal to a pending one exited with 1 and reported it as `unknown`, in 8 of 8 runs. A rerun was needed.

**Cause.** Each 429 of the wait used one of the Go client's 8 attempts, whatever the command's `--timeout`.

**Fix.** That 429 names the field `duplicate_check`, and the command then sends the rows again until its timeout. An overloaded node still ends it after 8 attempts.

The first version missed a request whose rows were all held, which gets one 429 without results. Its rows stayed `unknown`.

**Open.** `SubmitMessage` returns the retryable 429 after its attempts, and its caller must repeat the message.

**Test.** `TestFileWaitsForAnEqualRowBeyondTheAttemptsOfOneCall`.

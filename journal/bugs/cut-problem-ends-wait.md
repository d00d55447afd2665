# Bug: cut-problem-ends-wait

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A connection that broke inside a 404 ended a wait with a permanent error.

**Cause.** `readProblem` discarded the read error.

**Fix.** It returns the error, which is retried. A proxy's 408 is retryable too.

**Cost.** None.

**Tests.** `TestTruncatedResponseIsNoResult`.

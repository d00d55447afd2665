# With a secondary node down, a file's retry waited 13 s for each request

Found by an independent tester (a model), testing the fixes of payment files. The reproducer is `file-retry-waits-per-request`. It was a regression of [the announcement of such retries](file-retry-reported-rejected.md).

**Symptom.** A retry of 8,000 rows exceeded the default timeout, and the last rows of a larger one expired.

**Cause.** Each response waited until the unreachable node could not contradict it, and the next request waited for that response. Rows with stated IDs waited 6 s each time.

**Fix.** The plan sends its retries with `Lindqvist-Defer-Acknowledgment`, and then repeats them without it. The waits of those repeats overlap, since each counts from its entries.

**Cost.** One more repeat of each request that has a retry.

**Tests.** `TestRetryOfAFileWaitsForItsAcknowledgmentOnlyAfterItsLastRequest`, `TestAttemptThatReplacesARejectedIDIsNotUnknownAtAnotherNode`.

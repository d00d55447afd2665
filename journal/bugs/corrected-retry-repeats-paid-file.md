# A corrected retry paid a whole file again

**Found by** an independent tester (a model), testing with random histories of files.

**Symptom.** A paid file was exported under its reference with new IDs and wrong amounts, which were rejected. After their correction, `--retry-rejected` paid all 20 rows again.

**Cause.** A retry was exempt from every payment before its first attempt, although an attempt with other content had not been compared with them.

**Fix.** The attempt must be among the entries that equal the row as now written. That is one rule with [same-slot-payment-passes-retry](same-slot-payment-passes-retry.md).

**Limit.** An attempt that precedes the 32 listed entries counts as equal, so that a file with many equal rows can still be retried.

**Test.** `TestCorrectedRetryDoesNotPassThePaymentsBeforeItsAttempt`.

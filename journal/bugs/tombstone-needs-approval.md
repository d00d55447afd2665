# Each tombstone needed an approval

**Found by** an independent tester (a model), testing the fixes of payment files.

With an approval threshold of 0, a tombstone counted as a payment. It now counts for no limit. [The entry of the fix](corrected-retry-blocks-file.md) has the details.

**Test.** `TestCorrectedRetryNeedsOnlyItsOwnApproval`.

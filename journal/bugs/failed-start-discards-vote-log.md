# A failed start discarded an intact vote log

**Found by** an independent tester (a model), testing the storage fixes.

After a rollback and a second upgrade, a start that failed had written the log's origin and kept the stale watermark. The watermark is now removed first. [The entry of the fix](old-disk-images-fork-ledger.md) has the details.

**Test.** `TestOnlyTheLogWithTheLatestVoteIsTrusted`, which [replaced the first one](image-before-first-start-skips-recovery.md).

# A rollback left a watermark that discredited the next vote log

**Found by** an independent tester (a model), testing the operator's tools.

After a return to 0.2.0 with a restore and a second upgrade, a signer set its intact vote log aside, since the new log's locations had started again. The log's origin is now recorded. [The entry of the fix](old-disk-images-fork-ledger.md) has the details.

**Test.** `TestOnlyTheLogWithTheLatestVoteIsTrusted`, which [replaced the first one](image-before-first-start-skips-recovery.md).

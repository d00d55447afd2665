# A read-only start made an intact vote log look outdated

Found by an independent tester (a model), testing the fixes of the vote watermark. No release has the bug.

**Symptom.** The signers of a version 2 ledger started this release too early, returned to 0.3.0 on the same directories, activated version 3, and upgraded together. All four recovered, and the ledger needed an override.

**Cause.** [The first start claims the watermark](downgrade-keeps-watermark-id.md), on the assumption that the disk format then keeps earlier releases from the log. A read-only ledger stays in format 3. The votes of 0.3.0 erased the log's ID from the watermark, which then seemed to name another log.

**Fix.** While the migration is deferred, the log's identity stays pending. The first start in the new format claims the watermark, or else the first vote.

**Rejected.** Skipping `FlagCopy` in that state would let an unflagged copy vote between the activation and the restart that migrates.

**Cost.** None. By the code, a read-only signer that compacts its log with an earlier vote still claims the watermark, and recovers once. That needs live peers, which also end its recovery.

**Test.** `TestLogStaysLatestAfterReadOnlyStartsBetweenVotesOfAnEarlierRelease`. On real processes, the bug showed in 2 of 2 runs before the fix, and in none of 3 after it.

# A copy from before the first vote passed as the original

**Found by** an independent tester (a model), testing the fixes of vote logs.

**Symptom.** Two of four signers lost their watermarks, and a copy from before their first vote overwrote their vote logs in place, as `rsync -a --delete` of both directories does. They voted at once, and another transfer became final at the position of one of 1,000,000 USD.
Every copy that a subscriber takes before it becomes a signer is of that kind.

**Cause.** A log without a vote is valid while the watermark is absent. [The rotation of the watermark's file](overwritten-directories-fork-ledger.md) therefore exposed nothing, and the log's directory kept its birth time.

**Fix.** `votes/identity` holds its own file ID. The first vote replaces that file, so an earlier copy has the ID of another file however it is put back, and is flagged as a copy.

**Cost.** None. The file is in no release. A block-level image of both volumes remains undetectable.

**Test.** `TestCopyFromBeforeTheFirstVoteIsFlaggedWithoutAWatermark`.

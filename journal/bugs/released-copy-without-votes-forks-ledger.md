# A copy that release 0.4.0 initialized passes as the original

**Found by** an independent tester (a model), testing the fixes of vote logs.

**Symptom.** Two of four signers copied their data directories between the `init` of release 0.4.0 and their first start. After a final transfer they lost their tokens directories, and the copies replaced their vote logs with all files.
They voted at once, and another transfer became final at the same position. Release 0.4.0 does the same, and the `init` of this build does not.

**Cause.** Such a log has neither `origin` nor `identity`, so the fix of [copy-without-votes-forks-ledger](copy-without-votes-forks-ledger.md) does not apply. Without the watermark, it equals a log that has never run.

**Fix.** A log without an identity, a vote and a watermark gets the copy flag at its first start, which also gives it an identity. That includes the log of a subscriber, whose copy from before it became a signer is of the same kind.
A subscriber or secondary clears the flag once a quorum of signers has replied. Logs with votes are unaffected, so an upgrade or restart of all signers needs no override.

**Rejected.** Treating such a log like every other copy. That also marks the outbox's offers as lost, at every upgraded subscriber for `max_lifetime_ms`.

**Cost.** If release 0.4.0 or earlier initialized the founders and this build starts them first, all of them must be up before any votes.
The original reproducer starts three of four, so its set-up now fails. The adapted `v4-known/released-copy-without-votes-forks-ledger.py` starts all four, and returns the fourth to its copy too. With only two copies it passed without the fix.

**Test.** `TestReleasedLogWithoutVotesIsFlaggedWithoutAWatermark`.

# A vote log from before the first start was only flagged as a copy

**Found by** an independent tester (a model), testing signers.

**Symptom.** A signer returned to the image between `init` and its first start. With one Byzantine signer of four, the ledger forked.

**Cause.** A log without `origin` that preceded the watermark was taken for one that release 0.2.0 had started after a rollback. `init` wrote no `origin` either.

**Fix.** The exception is deleted: any log that precedes the watermark is lost. `init` writes `origin` and the log's identity. [The design](one-start-erases-vote-watermark.md) is shared.

**Cost.** This undoes `rollback-leaves-stale-watermark`, whose state cannot be told from an old image of 0.2.0. A signer that restored under 0.2.0 or earlier and upgrades again recovers from a quorum, unless its operator deleted `votes.watermark` at that restore.

**Tests.** `TestImageFromBeforeTheFirstStartIsLost`, and the cases "a second init" and "an old log without an origin file" of `TestOnlyTheLogWithTheLatestVoteIsTrusted`. The last replaces the test of a log that an earlier release started after the watermark.

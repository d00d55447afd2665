# Two signers with old disk images forked the ledger

Found by an independent tester (a model), testing the known issues. The reproducer is `old-disk-images-fork-ledger`.

**Symptom.** Two of four signers were rolled back by seconds while the witness of their later votes was down. They voted at once, and a
final transfer was lost.

**Cause.** An old vote log looks like one after a power loss, and nothing outside the data directory said otherwise.

**Fix.** After each fsync of the vote log, a goroutine writes its location to `votes.watermark` in the tokens directory. A log that
ends before that is treated as corrupt, so the signer recovers. The watermark can only lag, so a power loss or a move of the current
directory never triggers it.

**Open.** An image that includes the tokens directory, as of a whole machine, rolls the watermark back too. No state on that machine
can expose it. **Rejected.** The log's inode would expose a copy of files, but also every planned move, and not a block-level image.

**Cost.** One small write per vote and one fsync per second, for which no vote waits. A rollback of over a third of the signers now
stalls finality until `override-recovery`.

**Tests.** `TestLogThatPrecedesItsWatermarkIsNotIntact`.

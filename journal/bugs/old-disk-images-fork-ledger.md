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

## Copies of both directories (`old-machine-images-fork-ledger`)

**Fix.** The watermark holds its own file's creation time, and `votes/origin` that of the log's directory, for a log without a
watermark. A mismatch flags the log as a copy, in a record of its own. Such a signer is no witness for others. It votes once every
signer has replied, or more than a third whose logs are neither lost nor copies, since those intersect every certificate. That removes
the objection to the inode: a planned move of one signer, or of all, costs nothing.

**Cost.** If more than a third of the signers start from copies while another is down, finality can wait for it or for `override-recovery`.

**No fix for block-level images.** Take signers A and B that return to images from time T, C that has been down since T, and D that is down
now. Their disks, messages and clocks equal those after a power loss of all four at T, from which D never returns. In that case a quorum with
intact disks runs, and finality must resume. Treating every reboot as a copy was rejected: it would break that promise to protect an
action that the runbook forbids. A tokens directory on a volume outside the image does expose it.

**Tests.** `TestLogIsFlaggedUnlessItAndItsWatermarkAreOriginals`, `TestOldCopiesOfLogsWaitForTheOnlyWitness`, `TestCurrentCopiesOfLogsVote`.
The reproducer that copied files printed OK.

**The default in 0.4.0.** Block-level images of both directories are now a stated assumption. The manual had advised another volume, but
`init` put both directories side by side, so a snapshot of one volume sufficed. It now refuses that (`TestInitKeepsTheWatermarkOffTheDataVolume`).

| Option | Result |
|---|---|
| A second watermark in `/run` | Rejected. A machine's rollback includes a reboot, which erases it. |
| A node that refuses to start on one volume | Rejected. The upgrade would stop working signers. |
| A directory of its own for the watermark | Rejected. A rollback also revives the tokens' spent limits, so both belong on the other volume. |

The check compares device numbers. It cannot see that an image spans two volumes, and it does not reach nodes that are already initialized.

## A watermark that outlived its log (`rollback-leaves-stale-watermark`)

Found by an independent tester (a model), testing the operator's tools. After a return to 0.2.0 with a restore, the new log's locations
started again, and the second upgrade took it for an old copy. With another signer down, finality stalled. A log that precedes the
watermark and has no `origin` file is now only flagged as a copy. Deleting the watermark at the upgrade was rejected, since that would hide a
return to an image from before it. The test is `TestOnlyTheLogWithTheLatestVoteIsTrusted`, which [replaced the first one](image-before-first-start-skips-recovery.md).

The same tester then broke that fix with a start that failed before the watermark was rewritten (`failed-start-discards-vote-log`). The stale watermark is now
removed before `origin` is written.

## A flag that no query cleared (`moved-non-signers-stall-new-committee`)

Found by an independent tester (a model), checking the fix for copies. A member that was no signer kept its flag, and several such members stalled the
committee that they later joined. Such a member now queries at once, and clears the flag on the evidence that a recovery needs, because an old
copy may precede an epoch that listed it. The test is `TestMemberThatIsNoSignerConfirmsItsCopiedLog`.

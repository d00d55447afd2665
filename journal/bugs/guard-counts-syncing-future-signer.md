# A node accepted the deciding vote for future signers that were syncing (partly fixed)

Found by an independent tester (a model), testing the core. The reproducer is `future-signer-of-earlier-epoch-stalls-ledger`.

**Symptom.** Two subscribers declared their readiness as signers, and were then restored from backups of an earlier epoch. A node accepted the deciding vote while both were `syncing`.
Four of the six signers voted, and the other two could not recover their vote logs from them. Finality stalled until an override.

**Cause.** Only current signers [report whether they vote](guard-counts-signer-that-cannot-vote.md), so a future one counted by its connection. A node that is no signer recovers its vote log only in the current epoch.

**Fix.** The guard asks each future signer for its snapshot offer, which states its epoch, and counts it only once that is the current one. Every release responds to that request, so no message changed.

**Cost.** A proposal or vote that needs a future signer waits for its response, and is refused after 7 s.

**What remains.** An offer does not show whether its node is `ready`. A future signer that is behind within the current epoch still counts, and the stall then lasts until it has caught up. So do one that has lost its consensus key, and a syncing future producer.
The recovery of a vote log follows the arrival in the epoch, and so races with the vote. Another independent tester (a model) saw the vote win in 5 of 38 trials, after which only an override resumes voting.
By the code, the signers' rate limit of 400 ms drops the node's first query of the new epoch, and the guard releases the vote before its retry. Counting a member only 2 s after its first current offer was not tried.

**Considered.** Health reports from every node that a proposal names. A voter's node often has only an occasional connection to it, which reports would keep open, and release 0.4.0 sends none. A request for a report would be a new message.

**Reproducer.** The tester's script requires the nodes to be `syncing` after the vote, which now waits for them. The copy in `internal/lab/reproducers/testdata` requires that before the vote. It stalled without the fix.

**Tests.** `TestGuardCountsNoFutureSignerOfAnEarlierEpoch`. `TestGuardStillCountsAFutureSignerThatIsSyncingInTheCurrentEpoch` is the expected failure.

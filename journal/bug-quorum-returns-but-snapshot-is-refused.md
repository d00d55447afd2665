# Bug: quorum-returns-but-snapshot-is-refused

**Found by** an independent tester (a model), testing storage.

**Symptom.** With 3 of 4 signers running, the one that needed a snapshot stayed `syncing`, and logged nothing.

**Cause.** `confirmLatestEpoch` needed a quorum of the other signers, which are one short when exactly a quorum runs.

**Fix.** The node counts itself if it holds its key of that epoch and an intact vote log that shows no later one. It logs a shortfall.

Accepting a third of the signers in the node's own epoch was rejected, because a third of an ended epoch's keys could then install false balances. A node with a lost log still does not count.

**Cost.** Against a lagging signer that reaches no honest peer, one retired key fewer than a quorum now suffices to attest a false snapshot. The same keys could already finalize a fork with that signer's own vote, and it cannot tell them from a stalled committee. A recent `epochs_file` excludes both.

**Tests.** `TestSignerThatCanVoteCountsTowardTheConfirmationOfTheEpoch`; `TestJoinWaitsWhileOnlyRetiredKeysRespond` is unchanged.

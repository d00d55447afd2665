# Bug: quorum-returns-but-snapshot-is-refused

**Found by** an independent tester (a model), testing storage.

**Symptom.** With 3 of 4 signers running, the one that needed a snapshot stayed `syncing`, and logged nothing.

**Cause.** `confirmLatestEpoch` needed a quorum of the other signers, which are one short when exactly a quorum runs.

**Fix.** The node counts itself if it holds its key of that epoch and an intact vote log that shows no later one. It logs a shortfall.

Accepting a third of the signers in the node's own epoch was rejected, because a third of an ended epoch's keys could then install false balances. A node with a lost log still does not count.

**That fix was weaker than 0.2.0.** One retired key fewer than a quorum could attest a false snapshot to a lagging signer that reached no honest peer. The argument was that those keys could already fork with that signer's vote. But a fork is executed, and a snapshot can invent any balance.

**Second fix.** Signers keep each other's signed offers, and serve them. A signer that counts itself takes only a snapshot that a quorum has attested, now or in those offers, so that fewer keys cannot have invented it. An `epochs_file` from the last hour replaces that evidence.

Installing first and refusing clients until a quorum confirms was rejected, because the signer's votes on a false state would complete the retired keys' certificates.

**Cost.** Each signer asks the others once or twice per snapshot. If those that remain run 0.2.0, or the missing one withheld its offers, the stall lasts until the operator exports an epochs file.

**Tests.** `TestSignerThatCanVoteCountsTowardTheConfirmationOfTheEpoch`, `TestOneRetiredKeyFewerThanAQuorumCannotAttestASnapshotToASigner`, `TestReturningSignerTakesTheLatestSnapshotThatAQuorumHasAttested`.

# Bug: guard-counts-signer-that-cannot-vote

**Found by** an independent tester (a model), following earlier leads.

**Symptom.** With one of four signers connected but unable to vote, a replacement of another signer's keys was accepted, and finality stopped.

**Cause.** Availability meant only a connection and a version.

**Fix.** The guard runs a second time without the signers that do not report voting. Signers report at once when that changes, or when a peer connects.

The first attempt passed everything just after a start: without reports all signers counted as failed, and the guard tolerates a shortfall that exists already. So a change must pass by the connections too, and a change of the signers must keep a quorum of known voters.

**Cost.** A refusal can take 7 s, in which the node waits for the next report. A producer that is no signer sends no report, and still counts by its connection.

**Tests.** `TestGuardCountsNoConnectedSignerThatCannotVote`.

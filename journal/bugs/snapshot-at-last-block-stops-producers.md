# After a loss of every disk, no producer made a block if the newest backup ended at a snapshot

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** The newest backup was that of a pruning subscriber, whose head was its latest snapshot. Every producer installed that snapshot, and the ledger stalled for good.

**Cause.** A state from a snapshot has no certificate, so its producer does not know which views are abandoned, and makes no block. Only the finalization of a later block ended that. One of the head itself was dropped as old, and without a producer no later block can exist.

**Fix.** A finalization of the head becomes the anchor, and production starts. The core is then in the state of a restart with that certificate. This covers `history.accepted_snapshot` and every other start from a snapshot.

**Cost.** None. The certificate is not stored with the head, so a restart before the next commit needs it again.

**Tests.** `TestProducerAtASnapshotResumesWithTheFinalizationOfItsHead`.

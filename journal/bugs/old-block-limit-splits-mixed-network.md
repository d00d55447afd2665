# Bug: old-block-limit-splits-mixed-network

**Found by** an independent tester (a model), testing the fixes for latency. It was a regression of the fix for [hidden-blocks-stall-finality](hidden-blocks-stall-finality.md), and was never released.

**Symptom.** Two of four nodes ran release 0.4.0. They were split in halves for 29 s, and accepted 50,000 transfers of 2 KB. After the split, finality paused for up to 14.8 s, and the backlog took from 28 s to over 40 s in four runs. Release 0.4.0 alone took 10 s.

**Cause.** Producers of 0.4.0 merge the other side's blocks without a limit. The newer nodes excluded that chain at 16 MiB, and neither group was a quorum.

**Fix.** At each new anchor, a node lifts the limit if a connected signer runs a release without it and the other connected signers are no quorum. The capability for `StallNotice` identifies the release.
In four runs the longest pause was then 2.7 s, and the backlog took 8 to 12 s.

**Cost.** Such a network is as open to hidden blocks as one of 0.4.0. Byzantine signers can lift the limit only at a node that is connected to fewer than a quorum of honest ones.

**Test.** `TestOldBlockLimitIsLiftedOnlyIfTheQuorumNeedsAnEarlierRelease`.

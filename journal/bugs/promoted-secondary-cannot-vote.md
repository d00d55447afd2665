# Bug: promoted-secondary-cannot-vote

**Found by** an independent tester (a model), testing upgrades and governance.

**Symptom.** A restored secondary was promoted while one of four signers was down. It became `recovering`, and finality stopped.

**Cause.** A secondary recovered into `votes-secondary/`, but opened `votes/` once promoted. Nothing checked whether it could sign.

**Fix.** A node has one vote log in both roles, so a secondary's recovery carries over, by the rule for any member that is no signer. A secondary reports `promotion_problem`; the command and the node's guard refuse a promotion while it is set. A directory of release 0.2.0 without `votes/` recovers at its next start.

**Cost.** A leftover `votes-secondary/` is no longer read. It never held a vote.

**Tests.** `TestSecondaryThatLostItsVoteLogIsPromotedOnlyOnceItCanVote`, `TestPromotionNeedsASecondaryThatCouldSign`.

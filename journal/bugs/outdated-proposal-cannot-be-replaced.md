# An outdated proposal from version 2 blocks its change

Found by an independent tester (a model), testing governance. The reproducer is `outdated-proposal-cannot-be-replaced`.

**Cause.** The ledger has no revision for a write before version 3, so a new `propose` counts as a vote for the old proposal, which nodes refuse.

**Fix.** `governance propose` appends an empty update, which has no effect, while the change has the hash of an outdated proposal. Every member derives the same new proposal, and
no earlier vote counts for it. Permitting votes for the old one was rejected: it needs the position of each vote, which the state lacks.

**Cost.** The outdated proposal stays listed until it is withdrawn or expires, also in version 3.

**Test.** `TestChangeOfAnOutdatedProposalIsEnactedWithNewVotesOnly`. The reproducer printed OK.

# An outdated proposal from version 2 blocks its change

Found by an independent tester (a model), testing governance. It is open; the reproducer is `outdated-proposal-cannot-be-replaced`.

**Cause.** The ledger has no revision for a write before version 3, so a new `propose` counts as a vote for the old proposal, which nodes refuse.

**Not built.** Permitting votes while none from before the overwrite counts needs the position of each vote, which the state lacks. A change with another hash is enacted, and the manual says so.

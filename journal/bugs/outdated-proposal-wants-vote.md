# The status asked for a vote that the node refuses

**Found by** an independent tester (a model), testing the console.

**How it showed.** After one of two proposals on a value was enacted, the other stayed in `unvoted_proposals` for 14 days.

**Cause.** The list did not check whether a proposal can still be enacted.

**Fix.** It omits those that cannot.

**Cost.** The status reads each open proposal's entry.

**Test.** `TestStatusAsksForNoVoteOnAnOutdatedProposal`.

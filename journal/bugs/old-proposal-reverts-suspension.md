# An old proposal reverted a later suspension

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A proposal to reinstate a member stayed open while another reinstated it and a third suspended it again. One more vote reinstated it. An issuer was restored in the same way.

**Cause.** Revisions cover only keys, addresses and quota weights. `ReplacedHash` omits a member's state, and compares values, so a value that was written back passes.

**Fix.** The node's guard compares the epochs since the proposal's opening (`governance.CheckReversions`). If one of them changed a state, role, currency or the parameters that the change would overwrite, the
proposal is listed as outdated and the node refuses every vote and declaration of readiness. A suspension counts as a write of the roles, and does not outdate a removal.

The guard alone would have blocked a new `--suspend` for 14 days, because an equal change is a vote for the old proposal. So `propose` now gives every kind of change a new hash while an outdated proposal has its own.

**Cost.** A proposal that is opened in the chain block that changes its value is outdated at once.

**Left.** A vote through a node of release 0.4.0, or a modified one, still counts. Honest members cast the earlier votes, so one faulty member can cast the last.
The proposer can withdraw the proposal, which `governance list` marks.

**Tests.** `TestProposalCannotRevertALaterVote`, `TestSuspensionDoesNotOutdateARemoval`.

## Rule for version 5

1. `setConfiguration` also records a voted revision for each of these that it changes: a member's state, a member's pair of roles, a currency by its code, and the parameters. A suspension records the roles too.
2. `CheckRevisions` refuses a change that would alter a value with a revision after the proposal's position, except the removal of a member that is suspended. A replacement of the administration key is no exception for these.
3. As today, `propose` replaces an outdated proposal with the same hash.
4. The activation closes every open proposal, since those have no such revisions. That also ends `key-replacement-reverts-voted-one`.

# An old proposal reverted a later suspension

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A proposal to reinstate a member stayed open while another reinstated it and a third suspended it again. One more vote reinstated it. An issuer was restored in the same way.

**Cause.** Revisions cover only keys, addresses and quota weights. `ReplacedHash` omits a member's state, and compares values, so a value that was written back passes.

**Fix.** The node's guard compares the epochs since the proposal's opening (`governance.CheckReversions`). If one of them changed a state, role, currency or the parameters that the change would overwrite, the
proposal is listed as outdated and the node refuses every vote and declaration of readiness. A suspension counts as a write of the roles, and does not outdate a removal.

The guard alone would have blocked a new `--suspend` for 14 days, because an equal change is a vote for the old proposal. So `propose` now gives every kind of change a new hash while an outdated proposal has its own.

**Cost.** A proposal that is opened in the chain block that changes its value is outdated at once.

**Version 5.** With the guard alone, one faulty member could cast the last vote. The ledger now records a voted revision of each state, pair of roles, currency and the parameters, and `CheckRevisions` applies them.
The guard and the rule share the two functions that list the written and the overwritten values. The guard is skipped for a proposal that version 5 opened, which ends its cost there.

**Rejected.** Closing every open proposal at the activation, because version 4 recorded no such revisions. A vote that is pending then would get another outcome, and a suspension in progress would start again.
A write from before the activation therefore stays the guard's, for the 14 days of a proposal. Execution cannot compute those revisions, since no epoch records its first position.

**Tests.** `TestProposalCannotRevertALaterVote`, `TestSuspensionDoesNotOutdateARemoval`, `TestLedgerRefusesAProposalThatRevertsALaterVote` (eight reversions and four changes that revert nothing, on versions 4 and 5), `TestProposalStaysOpenAtTheActivationOfVersion5`.

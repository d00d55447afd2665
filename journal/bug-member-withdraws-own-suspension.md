# Bug: member-withdraws-own-suspension

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A member proposed its own suspension first, and withdrew it one vote before the decision. The holder of a stolen administration key also invalidated the proposal that replaced it, by registering a proposed key as its memo key (`replace-keys-invalidated-by-memo-key`).

**Cause.** The first sender owns a proposal, and a withdrawal deletes every vote. A memo key has no proof of possession, and no key can be registered twice.

**Fix.** The node's guard refuses both actions. This is partial: a modified node, or one of an earlier release, can still send them, and a member can still withdraw any other proposal that it opened first. A later protocol version needs two rules: a withdrawal passes the proposal to another member that sent `propose`, and signing keys are compared only with earlier signing keys while a voted memo key is exempt from the history.

**Cost.** A member that proposed its own removal cannot withdraw that once another has voted; the proposal expires after 14 days.

**Tests.** `TestMemberCannotVoidTheVotesForAProposalAgainstIt`.

# Bug: member-withdraws-own-suspension

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A member proposed its own suspension first, and withdrew it one vote before the decision. The holder of a stolen administration key also invalidated the proposal that replaced it, by registering a proposed key as its memo key (`replace-keys-invalidated-by-memo-key`).

**Cause.** The first sender owns a proposal, and a withdrawal deletes every vote. A memo key has no proof of possession, and no key can be registered twice.

**Fix.** The node's guard refuses both actions. This is partial: a modified node, or one of an earlier release, can still send them, and a member can still withdraw any other proposal that it opened first. A later protocol version needs two rules: a withdrawal passes the proposal to another member that sent `propose`, and signing keys are compared only with earlier signing keys while a voted memo key is exempt from the history.

**Cost.** A member that proposed its own removal cannot withdraw that once another has voted; the proposal expires after 14 days.

**Tests.** `TestMemberCannotVoidTheVotesForAProposalAgainstIt`.

## Protocol version 3

The ledger now rejects that withdrawal. An accomplice could still open the proposal first, so each member that sent `propose` counts as a proposer, and a withdrawal
passes the proposal to the next one. Passing it to any voter was rejected: nobody could withdraw a mistaken proposal once it has a vote.

A voted change compares only signing keys, with earlier signing keys. Nodes still refuse an old memo key when a proposal is opened. On version 1, where only nodes check
the history, they now compare a vote's keys with those from before the proposal, which ends `replace-keys-invalidated-by-memo-key` there. On version 2 that check is the ledger's.

The trust of a secondary also looked up the administration key among the memo keys, so a thief could have backdated the replacement. It now reads only signing keys.

**Cost.** A proposal stays open until each member that proposed it has withdrawn.

**Tests.** `TestWithdrawalCannotVoidTheVotesForAChangeAgainstTheProposer`, `TestWithdrawalPassesTheProposalToAnotherProposer`, `TestStolenKeyCannotInvalidateItsReplacement`, which also assert the old
behavior on version 2, and `TestProposedKeyThatIsRegisteredAfterTheProposalDoesNotInvalidateIt`. The script `old-versions-lack-governance-rules.py` shows the withdrawal on version 1.

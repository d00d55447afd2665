# replace-keys-invalidated-by-memo-key

It shares its cause and its fix with [member-withdraws-own-suspension](bug-member-withdraws-own-suspension.md), whose entry has its finder, how it showed, and its tests.

**Tests of the shared fix.** `TestMemberCannotVoidTheVotesForAProposalAgainstIt`.

**Expected failure.** `TestKnownIssuesStillShow` runs the script `replace-keys-invalidated-by-memo-key.py` of `internal/lab/knownissues`.

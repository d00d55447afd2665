# On an upgraded ledger, a wiped node pays nothing until it has all history from before version 4 (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**Cause.** Before version 4, the state did not count a member's entries, and an ID could have any time. So only the whole old history proves that a new ID was never paid.

**Considered.** Committing each member's count or latest ID time needs an agreed result of a scan of all old history, which pruned signers cannot compute: a new protocol phase, not a rule of execution. Taking the word of one holder lets it have an old ID paid again.
A backup avoids the wait, and so does `accept_unverifiable_ids`, at its stated risk.

**Tests.** `TestKnownIssuesOfTheRecoveryStillShow` shows it.

# A repeated account policy reopened an account during a history gap

Found by an independent tester (a model), testing the record of clients' requests. The reproducer is `repeated-policy-reopens-account-in-gap`. No release had the bug.

**Symptom.** During a backfill, the repeat of a policy from before the duplicate window got a second entry. It reverted a later `closed`, and the account was credited.

**Cause.** [An earlier fix](history-gap-refuses-decisions.md) exempted policies, recalls and their refusals from the gap's 503, since they move no money. But a second policy replaces
a later one, and a second recall can get a second return.

**Fix.** Only an operation that cannot be in the missing history is exempt. A recall follows the settlement that it proves, and a refusal follows its recall. So each is
exempt if that entry follows the missing history. A policy names no entry, so it gets 503.

**Rejected.** Exempting `closed` lets a repeat close a reopened account. Exempting a policy that equals the current one gives its ID a second entry, which can execute after a pending change.

**Cost.** As in release 0.2.0, a policy cannot be changed at a node with such a gap. That needs another node of the member, the end of the backfill or `accept_unverifiable_ids`.

**Tests.** `TestAccountPolicyInAGapIsNotExecutedAgain`, `TestGapRefusesRecallsAndTheirRefusalsOnlyIfItMayHoldThem`. The former replaces the assertion of
`TestGapRefusesOnlyWhatCanPayTwice` that a policy is accepted.

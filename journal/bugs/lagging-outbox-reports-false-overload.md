# An outbox behind its store reported an overload

Known from the project's own journal.

**Symptom.** After a jump of ledger time, a node whose store was current responded with 429 "the last checkpoint is older than the maximum lifetime", and a token revocation failed.

**Cause.** A submission waited until the outbox had applied the store's epoch, but not its time. The API's tests had been changed to wait for the outbox after each commit, which hid it.

**Fix.** A submission, and now also a client's batch, waits while the outbox is more than 3 s of ledger time behind the store. After 2 s it gets a 503 that names this cause.
`apitest.Ledger.HoldOutboxCommits` gives tests the real order again: look-ups, repeats, searches and listings must equal those after the commit is applied.

**Rejected.** Waiting for every commit, which would delay most requests under load.

**Tests.** `TestRequestsAfterAJumpOfLedgerTimeWaitForTheOutbox`, `TestReadsAndRepeatsDoNotDependOnTheOutboxHavingAppliedACommit`.

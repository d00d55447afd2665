# Bug: statement-starts-beyond-checkpoint

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A statement page whose `cursor` or `from` lay beyond the node's checkpoint opened with the current balance, and passed for the last page.

**Cause.** The store clamps the start to the ledger's size, and only `to` was checked.

**Fix.** Both get a retryable 409 `not_final`. So does a position cursor of the listings, the search and the reservations, which skipped entries. `IterateStatement` also requires each page to continue the previous one, because nodes of 0.2.0 lack the check.

**Cost.** A `from` of the present instant is refused until the next checkpoint.

**Tests.** `TestStatementThatStartsBeyondTheCheckpointIsRefused`, `TestListingRefusesACursorBeyondTheLedger`, `TestStatementPageMustContinueThePreviousOne`.

# The posting table left an accepted transfer between own accounts in suspense

**Found by** an independent tester (a model), testing the clients.

**How it showed.** A bank that posted by docs/funding.md never cleared its suspense account for such a transfer.

**Cause.** The table cleared it on an `applied` acceptance, but this acceptance is a `credit`.

**Fix.** The table has a row for it.

**Test.** The fix is in the manual, so there is no Go test. The reproducer, which posts by the table, passes.

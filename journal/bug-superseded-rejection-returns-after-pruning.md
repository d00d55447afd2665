# Bug: superseded-rejection-returns-after-pruning

**Found by** an independent tester (a model), testing a record of clients' requests. The rule `listing-equals-model` of `recorded-check` shows it with `--timing short-window`.

**Promises:** E16, J23. No money moves: the listed attempt was rejected, and no later one paid this member.

**Trigger:** no fault. The creditor has a retention period. An incoming `AM04` is followed by a retry that expires or pays another creditor. The row leaves the listing, and returns for good
once `first_indexed_position` passes that entry. The look-up gives 410. A creditor with all history (`--control`) omits the row.

**Cause:** the [earlier fix](bug-creditor-lists-superseded-rejection.md) takes the later entry's position from the ID index, which pruning shortens too. The member history does not record that a rejection has a successor.

**Failed attempt.** Naming each incoming `AM04` below the ID index in `undetermined` also removed the rejections without a successor, left the page not current for good, and gave their search
a 503 that never ends. `TestBackfilledRejectionsBeforeTheIDIndexAreListed` failed. No rule on the stored data can tell the two kinds apart.

**Suggested fix (not built):** `archiveStep` reads every entry that it prunes, so it could store the position of each own rejection that another entry names as its predecessor. That is a new record, and
disk format 3 is frozen. The record of unknown outcomes is no substitute: it has no position, and makes the outbox refuse the ID. A node that starts from a snapshot would need the backfill to supply those positions.

**Open.** The expected-failure test is `superseded-rejection-returns-after-pruning.py`.

**Ended** by [one outcome per ID](one-outcome-per-id.md) in protocol version 4, which replaces the code and the tests above. `TestRetryChangesNoReportOfTheUnpaidID` replaces the reproducer.

# Bug: superseded-rejection-returns-after-pruning

**Found by** an independent tester (a model), testing a record of clients' requests. The rule `listing-equals-model` of `recorded-check` shows it with `--timing short-window`.

**Promises:** E16, J23. No money moves: the listed attempt was rejected, and no later one paid this member.

**Trigger:** no fault. The creditor has a retention period. An incoming `AM04` is followed by a retry that expires or pays another creditor. The row leaves the listing, and returns for good
once `first_indexed_position` passes that entry. The look-up gives 410. A creditor with all history (`--control`) omits the row.

**Cause:** the [earlier fix](creditor-lists-superseded-rejection.md) takes the later entry's position from the ID index, which pruning shortens too. The member history does not record that a rejection has a successor.

**Failed attempt.** Naming each incoming `AM04` below the ID index in `undetermined` also removed the rejections without a successor, left the page not current for good, and gave their search
a 503 that never ends. `TestBackfilledRejectionsBeforeTheIDIndexAreListed` failed. No rule on the stored data can tell the two kinds apart.

**Suggested fix (not built):** `archiveStep` reads every entry that it prunes, so it could store the position of each own rejection that another entry names as its predecessor. That is a new record, and
disk format 3 is frozen. The record of unknown outcomes is no substitute: it has no position, and makes the outbox refuse the ID. A node that starts from a snapshot would need the backfill to supply those positions.

[One outcome per ID](../decisions/payments/one-outcome-per-id.md) ended new chains in protocol version 4, and left the older ones.

**Fix.** The cause was that a creditor's row depended on entries of which it is no party, and which it therefore need not hold. Its listings and searches now show the deciding
attempt among its own entries (`IsDecidingOwnEntry`). That row is true: the attempt was rejected, and none paid this member. It equals the creditor's event, and has no `retry_id`.

| Option | Result |
|---|---|
| Record each superseded position in `archiveWriter`, which pruning and the backfill share | Not built. It cannot serve history that a release has already pruned, and only released versions write such chains. Nodes would still disagree. |
| List every attempt | Not built. A paid ID would be back in `status=rejected`, which is [an earlier bug](listing-rejected-after-paid-retry.md). |
| Decide among the member's own entries | Kept. It needs no record, and deletes the search's special case for an expired retry. |

**Cost.** A creditor with all history now lists a row that it omitted, and whose ID's look-up shows the expiry or the other creditor. The debtor's rows are unchanged.

**Test.** `TestCreditorListsTheSameAttemptsWithAnyRetention` compares one creditor with all history, after pruning, and after a lost disk.

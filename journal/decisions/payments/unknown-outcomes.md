# The answer for an attempt in a history gap

**Status:** In force.

## Problem

A node that returns through a snapshot can hold an acknowledged attempt whose entry would lie in its gap. The outbox
[kept the record](../../bugs/acknowledged-transfer-dropped-by-snapshot.md) until the backfill ended, and assumed that it always ends. If no member and no backup
has the range, it does not. Reading the code showed five effects, and tests reproduced all but the third.

1. A look-up gave the retryable 410 "has not arrived or is pruned", or `pending` if only an earlier use of the ID could be in the gap. A waiting client repeated both without end.
2. The record prevented every truncation of the outbox's log, while dated IDs kept filling it.
3. The 503 of a repeat ended with "a new UUID of version 7 needs no such history", which reads as advice to pay again.
4. If the node knew the entry's position, it gave a permanent 410. The commands reported that payment, which may be paid, as `refused`.
5. The listing of pending transfers failed as long as the record existed.

## Options

These were reasoned, not measured.

| Option | Verdict |
|---|---|
| Sign the attempt again, or cancel it | Rejected. The ledger has forgotten the ID, so a paid transfer would get a second entry and a `retry_id`. |
| Give the record up after a timeout, as for another member's attempt | Rejected. A node cannot tell a lost range from a holder that is down. After a late backfill, an acknowledged transfer that never executed would be a 404. |
| A permanent 4xx | Rejected. Released commands report that as a refusal, as effect 4 shows. |
| Fetch the entry from the creditor | Not built. It proves a payment but no absence, so the answer below would remain. |
| Keep the record, and respond with 503 `outcome_unknown` | Chosen. |

Every client already treats a 503 as doubt, repeats it a bounded number of times under the same ID, and tries the member's other node. So the timer of the first
design was unnecessary: the node gives this answer as soon as the attempt can no longer execute. The Go client also sets `IsInDoubt` for a 410 with a position.

The outbox logs such records again when it starts a segment, at a mean cost of at most 1 MiB per segment of 8 MiB.

## Limit

The node does not find the outcome. That takes the creditor's node, a backup or a member with all history.

## Tests

`TestExpiredAttemptThatAGapMayHoldIsNeitherPendingNorAbsent`, `TestAttemptsThatAwaitHistoryDoNotPreventLogTruncation`,
`TestIDWhoseEntryIsInAGapIsNotReportedAsRefused` and `TestAcknowledgedTransferOutlastsAGap`.

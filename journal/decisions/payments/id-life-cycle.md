# The life cycle of an ID

**Status:** Partly replaced by [one outcome per ID](one-outcome-per-id.md), [expiry as an outcome](expiry-as-outcome.md) and [dated IDs](dated-ids.md). The single decision function and the model test are in force. Further attempts under an ID are deleted, and markers remain only for protocol version 3.

## Problem

A bank refunds its customer on `expired`. Release 0.1.0 gave that status for IDs that were paid, or were paid later:

1. After a restore, a request for attempt 2 got the state of the restored attempt 1, which then expired.
2. A syncing node reported a stored expiry although a later attempt was final.
3. A client-signed attempt left no [marker](expiry-markers.md), so a plain request paid its ID.

Two related faults had the same cause, a node that concluded from what it lacked. After a lost disk and an outage beyond the
duplicate window, it paid an old ID again. A member that was removed while its node was down never learned its outcomes.

The rules were spread over four functions, and look-ups used none of them. They are now two pure functions of a few facts
in `lifecycle.go`, which submissions, batches, look-ups and the sweep share.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| A later explicit expiry for a pending ID | Return the stored state | Fault 1. |
| | Refuse it | A client that repeats attempt 2 after a restore is refused although it is right. |
| | Extend the attempt | Chosen. Signed batches already did. |
| Expiry at another member's node | Report it, and tell the client to confirm | The old documentation. The debtor's node answered that confirmation with 422. |
| | Never report it | The attempt never becomes terminal there. |
| | That node writes the marker | A marker needs the debtor's key, or any member could block another's IDs. |
| | Forward the batch, and wait for the debtor's marker | Chosen. It reuses the batch message, which release 0.1.0 tolerates. |
| A gap in the member's history | Accept requests with `expires_at` | Many clients always set it. |
| | Refuse until the backfill ends | Chosen, with a switch for a gap that no member can fill. |
| A removed member | Ask another member for receipts | Its node stays wrong, and it must know which credits to ask for. |
| | Serve its catch-up requests up to the removal | Chosen. It needs no new message. Its frames have their own handler, so none reaches consensus. |

A removal also ends the member's pending attempts at once and without a marker, because nothing can pay them.

## Revocation

Operations without authority aged in the backlog, admission took that for overload, and it refused the governance action
that would have ended it. The router also blamed the producers for dropping them. Raising a limit would only move the fault.
Records that wait for anything other than the network now have a separate backlog, which counts toward size but not delay.
The router holds a batch until it has authority, and a few governance actions per member are exempt from all limits.

## The model test

`TestOutboxFollowsTheLifeCycleModel` runs two outboxes in virtual time through power losses, restores, lost disks and lost
history. Its first version passed, and so did three of five deliberately broken rules: with four IDs and one kind of client,
explicit attempts extended each other and few IDs expired. It now has 24 active IDs and five kinds of client, looks up every
ID after each fault, and fails for all five.

`TestLogIsTruncatedOnlyBehindPendingOperations` caught its fault in 4 of 10 runs after a first repair. The guesses, a race
with the resolver and a deletion undone by the power loss, were wrong. Its data exceeded a segment by less than one log
record, so most runs had no second segment. With more data it is 10 of 10.

## What protocol version 1 cannot do

A marker informs nodes, but cancels nothing. An attempt with a later expiry than the reported one can still pay. Usually
the client sent it explicitly. The exception needs two overlapping attempts: one with a default expiry that the node then
loses with its disk, and one with an earlier explicit expiry, which is reported. The model permits exactly that case.
Version 2 closes it with a [ledger rule](attempt-chain.md).

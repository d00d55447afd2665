# Rows without funds take over 12 s to be rejected

A cost of the fix of [funding-in-transit-reorders-rows](funding-in-transit-reorders-rows.md), recorded by its author (a model). The reproducer is `unfunded-rows-are-rejected-slowly`.

**Symptom.** With memos of 2,000 bytes on `wan`, the last of 20,000 rows on an empty account was still pending after 12 s. On a funded account it was final after 1.2 s.

**Cause.** The ledger orders only the operations of one batch, of at most 512 KiB, and a credit can arrive at any time. So the rows leave at one batch per finalization.

**Open.** These were compared by reasoning. The bug that the order prevents pays the wrong rows, so it is worse than the delay.

| Option | Why not |
|---|---|
| Release the rest at once after some seconds without a credit | A credit in that round pays later rows before earlier ones again. |
| Let each batch cite the tentative block that executed the previous one | Keeps the order, but these 80 batches still need 80 rounds. |
| Send several batches to one producer, in order | A full block or a faulty producer reorders them. |
| A ledger rule by which a batch names its predecessor | Parallel blocks have no fixed order, so most batches would be discarded and sent again. |

**Why no fix keeps both promises.** Any member can credit the account at any moment. If two batches of the request can execute in either order, a credit just before the later one
pays its rows, and the earlier rows then lack funds. Producers need no trust, so only a ledger rule can exclude that order. The only such rule is the reference: a batch executes after the chain block
that it cites. So each batch needs a chain block of its own, and a slot has at most one. These 40 MB are at least 77 batches, and so at least 15 s with slots of 200 ms, on a network without any delay.
The rows cannot be shortened, since a credit would then pay them without their memos. Refusing the rows beyond 12 s would only move the same wait to the client.
A larger batch or a named predecessor would be a new protocol version.

**Expected failure.** `TestKnownIssuesStillShow` runs the script `unfunded-rows-are-rejected-slowly.py` of `internal/lab/knownissues`.

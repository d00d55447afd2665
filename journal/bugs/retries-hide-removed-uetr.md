# Bug: retries-hide-removed-uetr

**Found by** an independent tester (a model), testing payment files.

**Promises:** G4, G6.

**Symptom.** A pacs.008 had 130 rejected transactions without a UETR, and then a paid one with a UETR. Without that UETR and with `--retry-rejected`, the last one paid again.
So it did among the retried rows, behind 130 new rows, and after 130 rejections with its own `EndToEndId`: 4 of 4 cases on real nodes, and none after the fix.

**Cause.** The [search for a removed UETR](ids-removed-pays-twice.md) covered 128 `EndToEndId`s and 128 results of each. Retries used up both limits.

**Fix.** Every new or retried transaction is searched for. A search follows its cursor until it has read one result per transaction of the message with that `EndToEndId`, and a margin:
127 for the first 128 `EndToEndId`s, and 3 for the others. The member's pending, rejected and expired transfers do not count. A pruned range ends only the search that reaches it.

**Failed attempt.** Reading every result of the last 14 days took 9.3 s instead of 0.5 s for one transaction after 100,000 with its `EndToEndId`. A gateway with a constant
`EndToEndId` would pay that for each message. So a payment behind the margin stays part of the known issue `ids-removed-pays-twice`. A separate limit for retries was not built, since it misses the payment among the retried rows.

**Cost.** A request per `EndToEndId` without a UETR. Single runs of 20,000 such transactions, with 4 nodes on 4 cores of a loaded machine:

| Case | Before | After |
|---|---|---|
| New `EndToEndId`s, by the command | 4.4 s | 4.6 s |
| The same over HTTP | 3.1 s | 2.9 s |
| Beside a running file of 100,000 | 6.5 s | 9.6 s |
| Each `EndToEndId` used by three earlier files | 3.7 s | 16.2 s |

**Tests.** `TestRemovedUETRIsDetectedBehindManyRejectedTransactions`, `TestRemovedUETRIsDetectedAmongManyPaidTransactionsWithItsEndToEndID` and
`TestEachSearchForARemovedUETREndsAtItsResultLimitOrAGap` failed without the fix.

**Check.** An independent tester (a model) found one more cost. After 50,000 rejections with one `EndToEndId`, a transaction with that ID took 1.8 to 3.6 s instead of 0.2 to 0.4 s, on a loaded machine.

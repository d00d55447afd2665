# Bug: ids-removed-pays-twice

**Found by** an independent tester (a model), testing the operator's tools and upgrades, on commit b4dc4b0.

**Promises:** G4 (running a file again pays nothing twice), G6 (nothing is sent if a final row with an ID has changed). It is the reverse of the fixed `ids-added-pays-twice`.

**Trigger:** pay a CSV with an `id` column and `--reference payroll-2030-01`. Run it again under that reference without the column. Both rows pay again, with exit status 0 (2 of 2 runs;
`--control` passes). Over HTTP, a pacs.008 that was resent with the same `MsgId`, `reference` and `EndToEndId`, but without one transaction's UETR, also paid that one twice (1 run).

**Cause:** a row with a stated ID leaves no trace of the reference on the ledger, so `loadDerivedHistory` (internal/paymentfile/history.go) sees a new file, or an appended row.

**Fix for a pacs.008.** `checkRemovedUETRs` searches for the `EndToEndId`s of the new transactions without a UETR. The message is refused if one equals, except for the UETR, a transfer that is
paid or open and that has the same `MsgId` or is at most 14 days old. A new payment with that content passes with a new UETR or `--allow-similar-reference`. On real nodes, the message with one UETR
removed paid that transaction twice before, and gets 422 now, as does the one with both removed.

The search needs an `EndToEndId`, the scope `read_memos` and the history. It reads [the latest results](retries-hide-removed-uetr.md) of each `EndToEndId`. Beyond those the message is sent as before,
since a refusal would stop gateways that follow the released documents.

**Cost of the first fix.** Up to 128 searches per message. 5,000 transactions took 1.7 to 2.5 s, against 2.7 to 3.3 s before, on a loaded machine, so the cost is below the noise.

**Cases that the first fix missed** (`removed-uetr-still-pays-twice`), found by an independent tester (a model), testing messages:

| Case | Cause | Fix |
|---|---|---|
| With `--retry-rejected`, the transaction took the ordinal of a rejected one, and was sent as its retry. | Only transactions without an attempt were searched for. | Those that the run may retry are too. |
| Of two equal transactions, one kept its UETR. | One result was kept per content, and it could be the stated one. | Each result is compared. |
| Release 0.1.0 had paid the transaction. | A memo of format 1 was ignored. | It is compared by `MsgId`, identifiers, settlement date, creditor and amount. |

Format 1 does not show whether there was a UETR. So it needs the same `MsgId`, and does not count if its file hash is that of this file or if it precedes `--not-sent-before`.

**Overlapping messages.** The search gives 503 while over 100 pending transfers have the `EndToEndId`, which refused three of six overlapping messages of 300 transactions. The node now filters
its pending transfers by a cached key of their content before it counts them, and all six pass. Listing any 100 would have missed a removed UETR. The command uses the public search and retries
its 503: six overlapping files of 3,000 transactions all passed, in at most 4.7 s. A longer backlog [refused a file](overlapping-file-is-refused.md).

**Tests.** `TestPaidMessageWithRemovedUETRsSendsNothing`, `TestRetryDoesNotPayATransactionWithARemovedUETR`, `TestStatedUETRDoesNotHideAnEqualTransactionWithARemovedOne`,
`TestRemovedUETRIsDetectedInAFormat1Memo` and `TestManyPendingTransfersWithOneEndToEndIDRefuseOnlyARemovedUETR` failed without the fix. `TestNewTransactionWithoutAUETRIsPaid` covers the messages that must pass.

**Open for a CSV file.** Its rows have no identifier beside the ID. After the first run the ledger is the same whatever its reference was, so the rerun cannot be told from next month's equal file,
which must pay. No check helps a file that an existing release has paid. For later files the first run would have to leave a trace. The first two rows below were tried with single requests to a devnet, and none was built into the command.

| Option | Why not |
|---|---|
| A label with the reference's digest on the first stated row | The node compares labels, so a repeat of that row under its own ID through the API gets 409 instead of its state. No index has labels, so each new file would also scan the history. |
| A rejected transfer under an ID from the reference, like a tombstone | Every file with IDs and a reference gives the member a `rejection` event for a payment that it never made. A node of 0.2.0 would count it for a token's limits. A reference that is reused for other rows would need one per row. |
| Refusing a row that equals a recent payment | It refuses a new file under a new reference, which the released documents promise to pay. |
| A local record of sent files | It is wrong on a second machine, and after a lost disk. |

The expected-failure test is `ids-removed-pays-twice.py`.

# Bug: ids-removed-pays-twice

**Found by** an independent tester (a model), testing the operator's tools and upgrades, on commit b4dc4b0.

**Promises:** G4 (running a file again pays nothing twice), G6 (nothing is sent if a final row with an ID has changed). It is the reverse of the fixed `ids-added-pays-twice`,
and is not a known issue. docs/payment-files.md says that a stated ID identifies a payment, but does not warn of this case.

**Trigger:** pay a CSV with an `id` column and `--reference payroll-2030-01`. Run it again under that reference without the column. Both rows pay again, with exit status 0 (2 of 2 runs;
`--control` passes). Over HTTP, a pacs.008 that was resent with the same `MsgId`, `reference` and `EndToEndId`, but without one transaction's UETR, also paid that one twice (1 run).

**Cause:** a row with a stated ID leaves no trace of the reference on the ledger, so `loadDerivedHistory` (internal/server/paymentfile/history.go) sees a new file, or an appended row.

**Suggested fix (not built):** for a pacs.008, search the `EndToEndId` of a new derived payment and refuse an equal transaction under another ID. A CSV needs a label
with a digest of the reference on its first stated row, which is a larger change. Otherwise list it as a known issue.

**Open.** No fix was tried. The expected-failure test is `ids-removed-pays-twice.py`.

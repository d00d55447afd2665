# A payment that became final during an upload let an export pay the file's first row again

**Found by** an independent tester (a model), testing the fix of [held-file-lets-export-pay-first-row](held-file-lets-export-pay-first-row.md). No release holds rows.

**Symptom.** Another file's payment equalled the second of 1,502 rows, and became final while the node decoded them. The first row was paid alone. An export under new IDs that started then paid it again and exited with 0, in 9 of 40 trials without any fault.

**Cause.** The request's check predated that payment, and at the admission it was no longer pending. The look-ahead saw only pending rows, so the outbox stored the first row and held the second.

**Fix.** The look-ahead uses the admission's own condition, `checkEqualRows`. It skips every repeat, because a final row that fails its check has no checked slot, and would hold its file for good.

**Cost.** One more look-up of the fingerprint for each of a request's first 256 rows that state their ID.

**Test.** `TestExportStoresNoRowBeforeOneThatItsFirstFileHasPaidDuringTheUpload`.

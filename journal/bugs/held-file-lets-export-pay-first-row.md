# A file that waited at its second row let a concurrent export pay the first row again

**Found by** an independent tester (a model), testing the fix of [concurrent-files-reject-separate-payment](concurrent-files-reject-separate-payment.md). No release has that fix.

**Symptom.** A file of six rows with IDs and its export under new IDs ran at once, while a third file with a row equal to their second one was pending. The first row was paid twice, and the export exited with 0, in 3 of 9 runs.

**Cause.** The node stored the rows before the held one, so the first row became final alone. One equal row is a separate payment. Before that fix, the whole first file was pending, and execution rejected the export.

**Fix.** A row that waits for an equal one, or that equals a payment which became final after the file's check, also holds the earlier rows of its request. The command then judges the whole file again.

Holding them only while the equal row is pending was tried first, and 6 of 12 runs still paid twice. The repeat after the wait stored the first row, and only then was refused at the second.

**Cost.** Those rows wait for one finality more. For a pending row, the node looks ahead only within the first 256 rows of a request, to keep its steps short. Two or more rows that are paid ahead are consecutive entries, which refuse the export.

**Tests.** `TestExportStoresNoRowBeforeOneThatItsFirstFileHasPaidSinceTheCheck` and `TestThrottledMessageThatStoredNothingKeepsItsStatus`.

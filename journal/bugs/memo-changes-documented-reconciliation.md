# A memo changed the result of the manual's reconciliation

**Found by** an independent tester (a model), testing clients' records under faults.

**How it showed.** A memo with a line break and commas let any debtor choose the computed sum.

**Cause.** `awk` read each line of a quoted cell as a row.

**Fix.** The command skips the lines within quotes.

**Test.** `TestMemoDoesNotChangeTheReconciliationOfTheManual` runs the manual's command, and fails with the old one. The reproducer passes.

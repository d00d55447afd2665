# A memo changed the result of the manual's reconciliation

**Found by** an independent tester (a model), testing clients' records under faults.

**How it showed.** A memo with a line break and commas let any debtor choose the computed sum.

**Cause.** `awk` read each line of a quoted cell as a row.

**Fix.** The command skips the lines within quotes.

**Test.** The fix is in the manual, whose commands the tests run. The reproducer passes.

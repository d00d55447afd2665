# A typing error in the reference pays a file again

Found by an independent tester (a model), testing the known issues. The reproducer is `two-references-pay-twice`.

**Symptom.** `payroll-2030-1` after `payroll-2030-01` paid every row twice.

**Cause.** A new reference is how a user states an equal new file.

**Open.** The two cases have the same input, so no rule refuses one and pays the other. A check for a recent equal label needs a confirming flag, and would stop jobs that send an equal file daily, as the manual permits. Stated IDs avoid the bug.

**Expected failure.** `TestKnownIssuesStillShow` runs the script `two-references-pay-twice.py` of `internal/lab/knownissues`.

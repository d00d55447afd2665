# A typing error in the reference pays a file again

Found by an independent tester (a model), testing the known issues. The reproducer is `two-references-pay-twice`.

**Symptom.** `payroll-2030-1` after `payroll-2030-01` paid every row twice.

**Cause.** A new reference is how a user states an equal new file.

**Fix.** Partial. A new file derives the first ID of each reference that is one typing error away, and is refused if a payment of the last 14 days under one of them equals
its own first one. `--allow-similar-reference` sends it. That needs no label, so it works in protocol version 1, and it also catches a rerun with appended rows.

**Open.** A wrong digit gives `payroll-2030-02` for `payroll-2030-01`, which is exactly how the manual states an equal new file. The two have the same input, so no rule refuses one
and pays the other. A check of every recent equal file would refuse the documented use; it was not built. Stated IDs avoid the bug.

**Cost.** About 1,200 more IDs to filter for a new file with a reference of 15 characters, in 8 requests. A new message without a UETR took 13.2 ms instead of 10.5 ms, in one run
of 100 at a load average of 100. Equal files under `jun` and `jul` within 14 days need the flag.

**Tests.** `TestMistypedReferenceDoesNotPayAFileAgain`, `TestMistypedReferenceDoesNotPayAMessageAgain`, `TestTypingErrorsAreSimilarAndCountersAreNot`,
`TestSimilarReferenceOfLastMonthIsNoTypingError`. The script `two-references-pay-twice.py` of `internal/lab/knownissues` shows the rest.

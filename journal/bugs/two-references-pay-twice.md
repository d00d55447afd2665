# A typing error in the reference pays a file again

Found by an independent tester (a model), testing the known issues. The reproducer is `two-references-pay-twice`.

**Symptom.** `payroll-2030-1` after `payroll-2030-01` paid every row twice.

**Cause.** A new reference is how a user states an equal new file.

**Fix.** Partial. A new file derives the first ID of each reference that is one typing error away, and is refused if a payment of the last 14 days under one of them equals
its own first one. `--allow-similar-reference` sends it. That needs no label, so it works in protocol version 1, and it also catches a rerun with appended rows.

**Open.** A wrong digit gives `payroll-2030-02` for `payroll-2030-01`, which is exactly how the manual states an equal new file. The two have the same input, so no rule refuses one
and pays the other. A check of every recent equal file would refuse the documented use; it was not built. Stated IDs avoid the bug.

**A plainer rule.** Four were written as predicates and compared. The typing errors are each dropped, doubled or swapped character of `payroll-2030-01` and `suppliers-20300108`. The series are
those of `TestTypingErrorsAreSimilarAndCountersAreNot` and `run-1001` after `run-101`, each with an equal file, which release 0.2.0 pays as its manual says.

| An equal recent file is refused | Typing errors that pay twice, of 88 | Series that are refused, of 16 |
|---|---|---|
| Under any reference, as the report suggested | 0 | 16 |
| One typing error away | 0 | 15 |
| One typing error away, with numbers of the same values | 39 | 6 |
| If only separators and leading zeros differ | 79 | 0 |
| By the present rule | 10 | 1 |

Each plainer rule either breaks most jobs that repeat a file, or pays several times as many errors twice. So the present one stays. Its two remainders are one fact seen from both sides:
`run-1001` after `run-101` is a doubled digit or a skipped counter, with the same input.

**Cost.** About 1,200 more IDs to filter for a new file with a reference of 15 characters, in 8 requests. A new message without a UETR took 13.2 ms instead of 10.5 ms, in one run
of 100 at a load average of 100. Equal files under `jun` and `jul` within 14 days need the flag.

**Tests.** `TestMistypedReferenceDoesNotPayAFileAgain`, `TestMistypedReferenceDoesNotPayAMessageAgain`, `TestTypingErrorsAreSimilarAndCountersAreNot`,
`TestSimilarReferenceOfLastMonthIsNoTypingError`. The script `two-references-pay-twice.py` of `internal/lab/knownissues` shows the rest.

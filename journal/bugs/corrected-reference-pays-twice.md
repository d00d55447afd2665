# A daily file was paid again when its reference was corrected

**Found by** an independent tester (a model), testing the fixes of payment files. It was a regression of the fix for `counter-reference-is-refused`.

**How it showed.** After `suppliers-20300107`, a file ran as `suppliers-2030108` and then as `suppliers-20300108`. Both runs paid.

**Cause.** A number counted as a continued counter whenever its predecessor was a recent file, which holds for every daily series.

**Fix.** The similar file must also precede that predecessor on the ledger, as `run-100` precedes `run-999`. A mistyped run follows it.

**Test.** `TestCorrectedDateOfADailyReferenceDoesNotPayAgain`. The reproducer passes.

# An appended row was rejected as a duplicate of its own file's pending row

**Found by** an independent tester (a model), testing a record of clients' requests. No release has this bug.

**Symptom.** A file with IDs ran with `--no-wait`, gained an equal row, and ran again before the first was final. The new row got `AM05`.

**Cause.** The origin covers the file's IDs, so the two runs had different ones.

**Fix.** It is that of [concurrent-files-reject-separate-payment](concurrent-files-reject-separate-payment.md): the row waits, and the second search finds that the payment is a row of the same file. The rows after it wait too.

**Test.** `TestAppendedRowMayEqualAPendingRowOfItsFile`.

# A separate payment hid an earlier one of the same reference

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** A row with an ID was paid under a reference, and then one separate equal payment. The first file, exported with a new ID, paid again under its reference with exit status 0.

**Cause.** The search of [file-with-new-ids-pays-twice](file-with-new-ids-pays-twice.md) returned only the latest equal payment, and the plan exempted it with all older ones.

**Fix.** For a row with a reference, the search passes the separate payments, and prefers one of that reference.

**Cost.** Up to 256 more entries per distinct row. A payment behind more separate ones is still missed.

**Test.** `TestSeparatePaymentDoesNotHideARepeatedReference`.

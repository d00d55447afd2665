# A retry passed a payment in the slot of its rejection

**Found by** an independent tester (a model), testing with a record of clients' requests.

**Symptom.** A file and its export ran at two nodes under one reference. A row got `AM04` in one, and the other paid it later in that slot. The retry paid it again.

**Cause.** A retry is exempt from the payments that its attempt has passed. The plan compared times, and all entries of a slot have one.

**Fix.** It compares positions. The exemption itself is still by time, which is safe, because the search returns the latest payment first and a slot is committed whole.
An attempt without an origin has passed nothing, since the command of 0.4.0 compares no stated IDs. Its retry paid twice under the reference of a paid file too.
Nor has [an attempt with other content](corrected-retry-repeats-paid-file.md).

**Cost.** If that command sent a message, and the message has since lost a paid transaction that equals a rejected one, the retry needs a flag.

**Tests.** `TestRetryDoesNotPassALaterPaymentInTheSlotOfItsAttempt`, `TestRetryOfAnUncheckedExportIsRefusedUnderTheReferenceOfThePaidFile`, `TestCorrectedRetryDoesNotPassThePaymentsBeforeItsAttempt`.
`TestManyEqualRowsAreRetriedAfterThePaidOneWasDeleted` guards the other direction.

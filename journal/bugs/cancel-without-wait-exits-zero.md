# A cancellation without a wait exited with 0 before the payment

**Found by** an independent tester (a model), testing a record of clients' requests.

**Symptom.** `transfer cancel --no-wait` exited with 0, and the transfer became final.

**Cause.** The command failed only for an outcome that it had seen.

**Fix.** It fails unless the ID is known to be unpaid, as its help says. A script that only wants to store the cancellation must ignore the status.

**Test.** `TestCancellationThatIsNotFinalFails`.

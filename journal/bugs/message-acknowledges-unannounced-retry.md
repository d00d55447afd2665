# A repeated message acknowledged a retry that its node had not

Found by an independent tester (a model), checking the record of clients' requests. The reproducer is `message-acknowledges-unannounced-retry`.

**Symptom.** A cut-off primary gave 503 for a retry and 202 for the repeat of its message. The secondary reported `RJCT`, and the retry paid after the partition.

**Cause.** The plan found the stored retry by a look-up, and kept that state when its repeat got 503. `transfer --file --no-wait` exited with 0 for the same reason.

**Fix.** A pending retry is `unknown` until the node responds to its repeat.

**Limit.** A look-up at the accepting node still shows the retry as `pending`. It is no acknowledgment.

**Test.** `TestPendingRetryCountsAsStoredOnlyOnceTheNodeAcknowledgesIt`.

# An operation that version 3 refused expired at the activation

Found by an independent tester (a model), testing with a record of clients' requests.

**Symptom.** Another member's node refused one expired operation of a batch and accepted the rest. After the activation it sent the batch again, and the refused ID got an entry.

**Cause.** `classifyBatch` considered that replay for repeats, but not for refused operations.

**Fix.** Both use one condition, so such an operation refuses its batch with `batch_refused`.

**Cost.** On version 3, the client must sign that batch again without the expired operation.

**Test.** `TestExpiredOperationOfAnotherMemberRefusesItsBatchInVersion3`.

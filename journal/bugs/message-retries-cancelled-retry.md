# A poll paid a transaction whose retry was cancelled

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A retry was pending at a node that crashed, and was cancelled at the other. The next poll with `retry_rejected` sent a second retry.

**Cause.** That cancellation has no content, so nothing showed that this `MsgId` had used its retry.

**Fix.** Such a retry counts as the message's, unless the message has a new `MsgId` and a `CreDtTm` from the cancellation on.

**Cost.** After a cancellation, a retry over HTTP needs such a message.

**Test.** `TestMessageDoesNotRetryAgainAfterACancellationOfItsRetry`.

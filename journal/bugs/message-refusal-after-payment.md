# A message got 422 although it paid a transaction

Found by an independent tester (a model), testing clients and connectors. The reproducer is `message-refusal-after-payment`.

**Symptom.** The response had the status of one refused transaction, which means that nothing was sent.

**Cause.** The first refusal became the response whenever a transaction was unsent.

**Fix.** Once the request may have stored a transaction, a 409 or 422 becomes a retryable 503.

**Cost.** None.

**Tests.** `TestRequestThatStoredATransactionIsNoPermanentRefusal`.

# A message that had paid 1,238 transactions got a refusal without doubt

**Found by** an independent tester (a model), testing the clients and connectors.

**Symptom.** A pacs.008 of 2,202 transactions had one that needed an approval. The node paid the first chunk, and `SubmitMessage` returned a permanent 403 without `IsInDoubt`.

**Cause.** The node turned only 409 and 422 into 503 after it had sent something. The Go client takes every 4xx to mean that nothing was stored.

**Fix.** A request that has sent a transaction never gets a 4xx. That also covers a 429 or an expired token between two chunks. The client repeats after the 503, gets the 403, and marks it as in doubt.

**Rejected.** Marking every 401, 403 and 429 of a message as in doubt in the client. It would doubt requests that sent nothing, and would not reach released clients.

**Test.** `TestRequestThatStoredATransactionIsNoPermanentRefusal`. The tester's script passes.

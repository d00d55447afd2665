# The repeat of an earlier message retried its transaction again

Found by an independent tester (a model), checking the record of clients' requests. The reproducer is `repeated-message-retries-again`.

**Symptom.** Two messages each retried a transaction and got `RJCT`. An unchanged repeat of the first then paid it.

**Cause.** The plan compared the message only with the last attempt.

**Fix.** It follows every `retry_of` and every derived ID of the transaction.

At first that held only while the last attempt equaled the message, which another independent tester showed as `repeated-message-retries-after-change`. If a later message
has changed the transaction, the repeat now gets 409.

**Cost.** One local read per earlier attempt of a transaction that a message retries.

**Tests.** `TestMessageRetriesATransactionOnceAlsoAfterAnotherMessageHas`, `TestMessageRetriesATransactionOnceAlsoAfterAnotherMessageHasChangedIt`.

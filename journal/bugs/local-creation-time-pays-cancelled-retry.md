# The repeat of a pacs.008 in local time paid a cancelled retry

**Found by** an independent tester (a model), testing the clients and connectors.

**Symptom.** A message with `retry_rejected` sent a retry, and the primary failed with it. An operator cancelled the retry at the secondary. The repeat of the same bytes then paid the transaction, once.
Its `CreDtTm` was a local time east of UTC, without an offset. From the west, a new message was refused with the false detail that it had retried already.

**Cause.** Such a cancellation has no content, so `mayHaveSentRetry` compares `CreDtTm` with the cancellation's time. It read a time without an offset as UTC.

**Fix.** It takes the earliest instant that the time can mean, in UTC+14:00. The report's detail says that the message may have retried, and asks for an offset. The API reference states the rule.
Another independent tester (a model) then showed that a message from the cancellation's own second counted as later, and paid. A tie now counts as earlier. An existing test had asserted that tie, and uses the next second.

**Cost.** Without an offset, a new message retries such a transaction only 14 hours later from UTC, and up to 26 from the west.

**Open: `restamped-message-pays-cancelled-retry`.** A repeat with the same `MsgId` and a later `CreDtTm` still pays, and so by the code does one from a clock that is ahead. Only the failed node knows that `MsgId`,
so the other cannot tell the repeat from a new message. Either every cancellation would have to end a transaction's retries for good, which the API promises not to, or a message would need a manifest in the ledger before its retry. Neither was built.

**Tests.** `TestMessageInLocalTimeDoesNotRetryAgainAfterACancellationOfItsRetry` and `TestMessageFromTheSecondOfACancellationDoesNotRetryAgain` fail without their fixes. `TestRestampedMessageStillRetriesAgainAfterACancellationOfItsRetry` expects the rest.

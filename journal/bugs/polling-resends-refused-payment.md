# Each poll of a retry sent a refused payment again

Found by an independent tester (a model), testing earlier leads. The reproducer is `polling-resends-refused-payment`.

**Symptom.** Repeats with `retry_rejected=true` made five attempts and never reported the refusal.

**Cause.** The parameter retried whatever was rejected at that moment.

**Fix.** Over HTTP, a message does not retry an attempt that is itself a retry by an equal message. A new `MsgId` names a further retry; a ledger size as a parameter would have left the bare flag unsafe. The Go client also drops the flag after the first response. In protocol version 1 the retry of an expired ID is not marked as one, so a poll still repeats it if it expires again.

**Cost.** A second retry over HTTP needs a new `MsgId`.

**Tests.** `TestRepeatOfARetryMakesNoFurtherAttempt`.

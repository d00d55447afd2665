# A message with another CreDtTm or AppHdr retried its transaction again

Found by an independent tester (a model), testing the record of clients' requests. The reproducer is `restamped-message-retries-again`.

**Symptom.** A message with `retry_rejected` got `RJCT`. Its repeat under the same `MsgId`, with a new `CreDtTm` or with `PssblDplct`, was a further attempt and paid.

**Cause.** [The search for earlier retries](repeated-message-retries-again.md) identified a message by the bytes of the memo, which include both headers.

**Fix.** It compares `MsgId`, or `Assgnmt/Id` of a camt.056, and the content.

**Cost.** The plan decodes the memos of the earlier attempts of a transaction that it may retry.

**Tests.** `TestMessageRetriesATransactionOnceWhateverItsCreationTimeAndBusinessHeader`.

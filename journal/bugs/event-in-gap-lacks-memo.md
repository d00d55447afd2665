# The event of a decision lacked its memo during a backfill

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `event-in-gap-lacks-memo`.

**Symptom.** The event had `is_memo_unreadable`, and later the memo.

**Cause.** Every error of the read of the transfer counted as an unreadable memo.

**Fix.** Events, look-ups, ledger pages and statements return that error, as a retryable 410. A stream ends before the event.

**Cost.** The stream waits for the backfill. If no member has the history, only a request without memos passes that event.

**Tests.** `TestDecisionIsNotDescribedWithoutTheMemoOfItsTransfer`.

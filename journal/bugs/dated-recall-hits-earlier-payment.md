# A camt.056 with a settlement date still recalled the earlier payment

Found by an independent tester (a model), testing the fix of [the undated case](recall-hits-earlier-payment.md). The reproducer is `dated-recall-hits-earlier-payment`.

**Cause.** A pending or expired transfer has no time. If its message states no date either, it matched no stated date, and the earlier payment of that day looked unique.

**Fix.** Such a transfer matches every day of its possible lifetime.

**Test.** `TestRecallOfAnUnpaidTransferDoesNotTakeAnEarlierOne`.

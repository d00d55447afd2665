# A failover node that sent only a header held a batch for 36 s

**Found by** an independent tester (a model), testing the clients.

**How it showed.** The first failover node dropped the batch and sent `200 OK` without a body.

**Cause.** The failover timer stopped at the header. Receipts and epochs had the same gap, and the epochs were fetched under a mutex.

**Fix.** Another member's node has one timeout for its whole response, and one for all receipts of it. Both double after a timeout, as before. An own node's timer restarts with each read, so a large page on a slow link still completes. A batch keeps the outcomes that it has proven, and goes on at the next node, because 2,000 receipts at 300 ms take longer than any turn. A call waits at most 4 s for the failover nodes' epochs.

Extending the timer in proportion to the bytes received, as the report suggested, would let a node buy time with white space.

**Cost.** A client without `Config.Epochs` whose own node has never responded verifies without the epochs of an honest node that needs over 4 s for them, until they arrive. Before, that limit was 2 s for the header and 30 s for the body.

**Test.** `TestSlowResponseOfAFailoverNodeDoesNotHoldABatch`, for the batch, a receipt and the epochs, and `TestReceiptsOfABatchAddUpOverSeveralTurns`. The reproducer passes.

# A streamed response broke at a decision whose transfer was in a gap

Found by an independent tester (a model), testing storage and the archive. The reproducer is `page-with-memo-in-gap-aborts`.

**Symptom.** A ledger page and a camt.053 sent a part of their body, and then closed the connection.

**Cause.** The memo's error arose after the first write.

**Fix.** While the member's history has a gap, a response with memos is preceded by a pass over its entries, which returns the retryable 410. That also covers an own entry that the archive supplies without its envelope.

**Rejected.** Ending the page early would look like the ledger's end.

**Cost.** Such a response reads its range twice while there is a gap.

**Tests.** `TestStreamedResponseIsRefusedBeforeADecisionWhoseTransferIsInAGap`.

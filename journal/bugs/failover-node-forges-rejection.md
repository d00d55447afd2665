# A failover node passed off its own cancellation as the rejection of a paid batch

**Found by** an independent tester (a model), testing the clients.

**How it showed.** With the own node down, a lying node cancelled the batch's UUID under its own member, forwarded the batch, and responded with that cancellation. `SubmitBatch` returned `rejected` with a `retry_id`, and the retry paid again.

**Cause.** The client fetched the receipt for the debtor that the node stated. Only the comparison of the contents covered the member, and a cancellation skipped it.

**Fix.** A receipt counts only if its member and ID are the signed ones, before any comparison of contents.

**Cost.** None.

**Test.** `TestFailoverNodeCannotPassOffItsOwnCancellation`. The reproducer passes.

# Repeated cancellations used up a transaction's retries

**Found by** an independent tester (a model), testing the known issues; it was the cost of [cancelled-file-pays-retry](cancelled-file-pays-retry.md).

**Symptom.** Each `--cancel --file` cancelled the next retry ID of every unpaid row. After 64 runs, `--retry-rejected` refused the row.

**Fix.** Once a row has used half of its retries and the last is a cancellation, the command [asks the member's nodes](refused-row-may-still-pay.md), and cancels the next ID only if one may have it.

Asking in every run was rejected: a cancellation on the ledger also stops a batch whose node has lost its disk or been replaced, and no node can report that one.

**Cost.** From the 33rd attempt on, such a lost batch is not stopped. While a node of the member is down, each run still uses a retry.

**Test.** `TestRepeatedCancellationsLeaveARetry`.

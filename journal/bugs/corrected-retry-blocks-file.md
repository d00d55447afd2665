# Tombstones blocked retries and hid paid files

Found by an independent tester (a model), testing the fixes of payment files. The reproducers are `corrected-retry-blocks-file`, `tombstone-needs-approval` and `retried-file-pays-under-mistyped-reference`.

| Symptom | Cause | Fix |
|---|---|---|
| A corrected row whose retry needed an approval made the file refuse itself. | The [tombstone](retry-across-releases-pays-twice.md) hid the content that the label covers. | The run reads that content from the rejection's entry. |
| With an approval threshold of 0, each tombstone needed an approval. | It counted as a payment. | A transfer of one minor unit within one own account counts for no limit. |
| After a retry, a mistyped reference paid the file again. | Only the first ID of the similar reference was compared. | The check follows the row's IDs, and takes a tombstone for a match. |

**Cost.** One more request per such row if the label differs. The row must still be as first sent if the node has pruned the entry, if its first tombstone expired, or in a memo that the label covers.

**Tests.** `TestCorrectedRetryNeedsOnlyItsOwnApproval`, `TestMistypedReferenceDoesNotPayARetriedFileAgain`.

# Concurrent files reject one separate equal payment (partly fixed)

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** Three different files with IDs ran at once, and had one equal row each. Two of those rows were rejected with `AM05`, while the other rows paid. Release 0.4.0 pays all.

**Cause.** Each such file now has [its own origin](file-with-new-ids-pays-twice.md), and execution compares single rows.

**Fix.** Execution does not see the file, so the node keeps the two rows from racing. While an equal row of another file with stated IDs is pending, or has become final since the check, it refuses the row with 429, and the rows after it.
The repeat then meets a final payment, and gets `equal_payment`. The command searches again, adds what it finds to the evidence of its first search, and continues if the payment is separate. The result is that of running the files in turn.

| Option | Why not |
|---|---|
| Retry an `AM05` automatically | The row would pay under another ID and out of order, after a rejection event. |
| Put the file's content into the digest | Rows would no longer be comparable with those of files without IDs. |
| Refuse with 503, or a retryable 409 | Both were tried. 503 leaves the rows in doubt and moves the client to a node that lacks the equal row. The Go client did not repeat a 409. |
| Retry it automatically after a new search | Two large exports can interleave, so that each loses other rows, and searches while the rest of the other is still pending. |
| Build the whole plan again | With `--retry-rejected` it would retry what this run has just had rejected. |

**Open.** Two files that go to different nodes of the member at the same moment still race, and the later row gets `AM05`. It passes with `--retry-rejected`. `TestKnownIssueConcurrentFilesAtTwoNodesRejectASeparatePayment` shows that.

**Cost.** Files with an equal row wait for each other's finality. `POST /v1/iso20022` gets 429 instead of a later `AM05`. The outbox counts the digests of its pending rows that state an ID.

**Test.** `TestFileWaitsForTheEqualRowOfAPendingFileAndIsCheckedAgain`. `TestExportIsNotPaidWhileTheFirstOneIsPending` now uses two nodes, to reach execution's check.

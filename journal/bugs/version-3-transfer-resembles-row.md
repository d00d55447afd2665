# A transfer of version 3 is rejected because a row paid the same amount

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** In the hour after the activation, a batch that a client signed on version 3 gets `FF01` if a file has paid the same creditor and amount. Its retry pays.

**Cause.** Such a transfer has no fingerprint, so [execution compares public fields](row-pending-at-activation.md).

**Open.** No code was tried, because the outcome is decided by the execution of version 4, which is released. A node can only refuse to send the batch, which pays it no sooner, and any other node can still send it.

A second review found two designs in the node, and built neither:

| Option | Against it |
|---|---|
| Refuse the batch with `outdated_signature` if execution would reject one of its transfers | A batch is sent whole, so up to 1,999 transfers that pay today would be refused too. The programs that sign on version 3 do not know that code. |
| Forward the batch to the debtor's node, which signs it with a later reference | That node cannot tell it from a stranded row that a faulty peer replays, which would pay twice. A client also fails over because that node is down. |

## Rule for version 5

None is needed. Version 5 follows only version 4, and the comparison ends `max_lifetime_ms` after the activation of version 4.

**Test.** `TestKnownIssuesOfTheAPIStillShow/version-3-transfer-resembles-row` shows what is open.

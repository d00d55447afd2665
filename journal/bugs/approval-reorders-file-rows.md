# Later rows took the funds of a row that waited for an approval

Found by an independent tester (a model), testing the clients. The reproducer is `approval-reorders-file-rows`.

**Symptom.** Of the rows 100, 15,000 and 6,000 on a balance of 20,000, the third was paid, and the second lacked funds after its approval.

**Cause.** `approval_required` refused one row, and the node and the command went on.

**Fix.** If the balances do not cover the rest of the request, the node gives the same error to the later rows that use the accounts of that row, and then to those that use theirs. The command
sends no further request if the whole file is not covered on those accounts.

**Cost.** Such rows request their own approvals only in the next run. A proxy that makes the client split a request can still let its later part through.

**Tests.** `TestRowThatNeedsAnApprovalKeepsItsOrder`.

# A node without the newest memo key responded with 503 for rows that it paid

**Found by** an independent tester (a model), testing the fixes of the Go client.

**How it showed.** The primary was down, and the secondary lacked the newest memo key. It paid 5 of 5 bulk rows, and reported each as `unavailable`, also at a repeat. Release 0.4.0 reported them as final.

**Cause.** The fix of `first-stream-loses-memos` fails every description whose memo the node cannot open, including the response to a submission.

**Fix.** The response to a submission then has the operation's state with `is_memo_unreadable`, as in 0.4.0. Reads of the ledger still get 503.

**Approvals.** A second tester (a model) found the same cause there. A decision got 503 although it had taken effect, and the approved payment was then paid. `GET /v1/approvals` closed the connection without a response, since that list is streamed. Both now have `is_memo_unreadable`, as in 0.4.0. An approver who needs the memo must use the other node.

**Tests.** `TestNodeWithoutTheNewestMemoKeyReportsTheTransfersThatItPays`, `TestNodeWithoutTheNewestMemoKeyListsAndDecidesApprovals`.

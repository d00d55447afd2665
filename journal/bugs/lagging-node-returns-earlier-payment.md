# Bug: lagging-node-returns-earlier-payment

**Found by** an independent tester (a model), testing client programs. **Promises:** G23, M1. Money moved.

**Trigger:** two incoming payments have one `EndToEndId`. The creditor's primary reports the second as final. A pacs.004 with only that reference goes to the secondary, which is 1.5 s behind, and returns the first.

**Cause:** the search took the one match at the node's checkpoint for the only one, and a checkpoint is current for 12 s.

**Fix.** One rule replaces the wait of [secondary-recalls-earlier-payment](secondary-recalls-earlier-payment.md). A plan that would send a return or recall without its original's ID waits until
the ledger time reaches the time of the request, and is built again (`waitForLaterSearch`). The 4 s for another node's pending payments are a margin of that wait. It also applies to a member
with one node, which can learn of a payment from its debtor. A repeat does not wait.

**Cost.** Such a message waits for a later checkpoint, is planned twice, and gets 503 in a stall. The time of the request is [the node's](wrong-clock-returns-earlier-payment.md).

**Test.** `TestReturnWithoutAnIDWaitsForATransferBeyondTheCheckpoint`. The reproducer gets 422, and returns nothing.

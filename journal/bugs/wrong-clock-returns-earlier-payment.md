# Bug: wrong-clock-returns-earlier-payment

**Found by** an independent tester (a model), testing ISO 20022 messages. **Promise:** G23. Money moved.

**Symptom.** Two incoming payments have one `EndToEndId`, and the creditor's node lacks the second, since its links have a delay of 1 s. `transfer --file` runs on a machine whose clock is 60 s behind
the nodes', with a pacs.004 that has only that reference. It returns the first payment.

**Cause.** The [wait for a later checkpoint](lagging-node-returns-earlier-payment.md) took the time of the request from the command's clock, and the checkpoint had already passed that.

**Fix.** `waitForLaterSearch` takes it from the node's status, which has the [network's time](../../docs/consensus.md#clocks).

**Other uses of the clock.** The planner's dates and deadlines, the expiry of an offer and the `Signer` use the ledger time. Otherwise the client commands and the Go client only measure durations, and stamp `--report`.

**Cost.** One request for the status per such message. The wait counts from the end of the first plan instead of its start.

**Test.** `TestReturnWithoutAnIDWaitsAlthoughTheCommandsClockIsBehind`.

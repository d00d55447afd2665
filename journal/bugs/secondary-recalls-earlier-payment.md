# Bug: secondary-recalls-earlier-payment

**Found by** an independent tester (a model), testing the operator's tools and upgrades, on commit b4dc4b0.

**Promise:** G23; docs/iso20022.md says that no "pending or expired one of the member may match too". journal/bugs/recall-hits-earlier-payment.md mentions this limit, but the
README's known issues do not, and the changelog lists the bug as fixed without a condition. A recall moves no money, so this is of low severity.

**Trigger:** `RENT` of 100.00 is final. Two of four signers are paused. The primary acknowledges `RENT` of 300.00. One second later, a camt.056 with only that `OrgnlEndToEndId` goes to the
secondary. It gets 202, and recalls the 100.00. 2 of 2 runs. At the primary (`--control`) it gets 422.

**Cause:** `listOutboxIDs` (internal/server/api/search_outbox.go) reads only the local outbox.

**Fix.** At a member with a secondary node, a plan that would send a recall, or a return of an own payment, without the original's ID waits until the ledger time is 4 s after the present, and is built again
(`waitForLaterSearch`). What another node had acknowledged is then final, unless that node could not hand it off. In a stall the message gets a retryable 503. A repeat does not wait.

**Considered and not built.** Requiring an ID would refuse for good a message that release 0.2.0 takes. Requiring the amount does not help, since a standing order repeats it. Waiting the full 12 s of finality
would exceed a gateway's timeout of 10 s in every repeat.

**What remains** is [down-node-hides-payment-from-recall](down-node-hides-payment-from-recall.md).

**Cost.** Such a message took 5.4 s on a devnet, and is planned twice.

**Tests.** `TestRecallWithoutAnIDWaitsForAPaymentAtAnotherNode`, `TestRecallWithoutAnIDIsSentAfterTheWaitAndRepeatedAtOnce`, `TestRecallWithAnIDDoesNotWaitForAnotherNode`. The reproducer gets 503, and recalls nothing.

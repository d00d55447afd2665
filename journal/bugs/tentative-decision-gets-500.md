# Bug: tentative-decision-gets-500

**Found by** an independent tester (a model), testing a record of clients' requests. **Promises:** E20, B4.

**Trigger:** a party's node lags, and has an acceptance or a refusal in its tentative chain before it has committed the reservation. The look-up of the decision gets 500.

**Cause:** a decision is described with the memo of its transfer, and `openOriginalMemo` did not expect a position beyond the node's ledger.

**Fix.** Such a decision has no memo, like a pending one. Every description of a decision uses that function.

**Test.** `TestDecisionOnAnUncommittedReservationIsTentative`.

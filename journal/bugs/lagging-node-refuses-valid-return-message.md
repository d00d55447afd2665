# Bug: lagging-node-refuses-valid-return-message

**Found by** an independent tester (a model), testing a record of clients' requests. **Promises:** G23, E20.

**Trigger:** the primary reports a transfer as final, and a pacs.004 for it goes to a secondary with a slow disk. It gets a permanent 422 `NOOR`.

**Cause:** only a node that was not current turned `NOOR` into 503, which leaves 12 s of lag.

**Fix.** If an original is unknown or not final, and a later checkpoint could remove every defect, the plan takes the wait of
[lagging-node-returns-earlier-payment](lagging-node-returns-earlier-payment.md). At a member with a secondary node it includes the margin of 4 s, since the second search is the last.

**Cost.** The refusal of a wrong reference takes that wait. An ambiguous reference is refused at once, and so is an unknown member or currency.

**Tests.** `TestReturnFindsAnOriginalBeyondTheCheckpoint`, `TestRecallFindsAnOriginalBeyondTheCheckpoint`.

# Behind a body limit, later rows took the funds of a row that awaited approval

Found by an independent tester (a model), testing the known issues.

**Symptom.** A proxy's 413 made the client split a request. The first row needed an approval, the later parts paid, and the approved row was rejected with `AM04`.

**Cause.** The node holds back competing rows only within one request, and the client went on after any error that is not retryable.

**Fix.** `SubmitOrderedTransfers` sends no further part after `approval_required`, and gives those transfers the same code. A tester's lead showed the same mistake after `unknown_preceding_id`, which now stops it too. The file command then waits only for rows that were not refused: its waiting request repeated the whole chunk, and would have sent them without an order.

**Rejected.** Holding only rows of the same account: the client cannot tell which credit accounts are the member's own. Reading balances needs a scope that a clerk's token may lack.

**Cost.** In a split call, rows after the approval wait for it even if the funds would cover them, and each part with approvals takes another run.

**Test.** `TestNoPartOfASplitRequestFollowsATransferThatWasHeldBack`.

# Bug: refused-row-is-paid-by-repeat

**Found by** an independent tester (a model), testing the Go client. **Promise:** D5.

**Symptom.** In `SubmitOrderedTransfers`, row 0 got 403 `approval_required` and row 1 a retryable 503. Row 0 was approved before the client's retry, which paid it.
The call still returned the 403 for it, without `IsInDoubt`.

**Cause.** The call repeats the whole request to keep its order, but read only the responses of the rows that it still waited for. `SubmitBatch` did the same, since a signed batch cannot be split.

**Fix.** Both use `repeatWholeRequest`. A repeat that accepts a refused item replaces the refusal, and a waiting call then waits for that item too. A repeat without a response puts the refusal in doubt.

**Test.** `TestRepeatOfAWholeRequestUpdatesItsRefusedItems`, of which seven cases fail without the fix. The tester's script passes.

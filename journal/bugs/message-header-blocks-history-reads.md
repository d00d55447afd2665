# A message held the history worker for minutes

Found by an independent tester (a model), testing access control and resource limits. The reproducer is `message-header-blocks-history-reads`.

**Symptom.** Statements got no response, also after the client had left and its token was revoked.

**Cause.** The plan was one step, and encoded 8 MB of supplements for each of 20,000 transactions.

**Fix.** It runs in steps of 128 transactions, and ends with its request or token. After 20 defects, of which one is permanent, it reads only the IDs of the rest. The check for repeated elements is no longer quadratic. The look-ups of earlier attempts run outside the worker.

**Cost.** The count of further defects is then not stated.

**Tests.** `TestSupplementThatNoMemoHoldsEndsTheChecks`, `TestPlanningEndsAtTheStepAfterItsContext`.

# With 8 failover nodes, a batch with undated IDs failed without one request

**Found by** an independent tester (a model), testing clients' records under faults.

**How it showed.** After the own node had been silent for 2 s, `SubmitBatch` returned `ErrUndatedID` at once.

**Cause.** Each local refusal to send the batch to a failover node counted as an attempt.

**Fix.** That refusal counts as none, and ends the call's failover. The error of a call that still fails has both causes.

**Cost.** None.

**Test.** `TestUndatedBatchReachesTheOwnNodeBesideManyFailoverNodes`. The reproducer passes.

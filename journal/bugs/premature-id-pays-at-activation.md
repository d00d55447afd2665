# An ID that was dated ahead paid in the hour after the activation

**Found by** an independent tester (a model), testing a record of clients' requests.

**Symptom.** Two leads, both reproduced in Go tests. A node refused such an ID with 503 but sent its batch. And a node whose gap began in that hour later admitted the paid ID again.

**Cause.** Execution ignores an ID's time for `max_lifetime_ms` after the activation, but the node's rules assumed that it stopped at the activation.

**Fix.** Such an operation keeps its batch from being sent, and a gap that starts in that time counts as one from before version 4.

**Cost.** A node with such a gap pays only after its backfill.

**Tests.** `TestBatchIsNotSentWithARefusedIDThatWouldPayAfterTheActivation`, `TestIDThatWasPaidAheadOfItsTimeAfterTheActivationIsNotPaidAgain`. The second first passed without the fix, because the test ledger's snapshots lacked their epoch transitions.

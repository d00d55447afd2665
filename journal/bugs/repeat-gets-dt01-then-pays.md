# A repeat got a permanent DT01 for a transfer that then paid

Found by an independent tester (a model), testing known issues. The reproducer is `repeat-gets-dt01-then-pays`.

**Symptom.** A secondary node refused the repeat of a tentative transfer, because its expiry was before the newest block.

**Cause.** An attempt can execute until a checkpoint passes its expiry, but the node compared the expiry with the newest block's time. Likewise, a node with an older checkpoint refused an expiry near the maximum lifetime that another had accepted.

**Fix.** The lower bound is the last checkpoint's time, as for client-signed batches. The node stores such a request, which then ends as final or expired. An expiry within the maximum lifetime of the node's clock, but not of its checkpoint, gets 503.

**Rejected or failed.** A 503 for that interval would be as true, but makes the client poll where the node can follow the attempt.

**Cost.** A first request that is less than one checkpoint late ends as `expired`, with a marker, instead of getting 422. `TestInvalidOperationsAreRefusedIndividually` now sets its bound with a checkpoint.

**Tests.** `TestExpiryIsPermanentlyInvalidOnlyIfNoNodeCanPayIt`.

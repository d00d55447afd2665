# A cancellation at a lagging node hid a paid retry

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** A row was cancelled, retried and paid at the primary. `transfer --cancel` at a secondary that was 1 s behind then reported it as stopped, counted no paid row, and exited with 0 (G33), in 6 of 10 runs.

**Cause.** A regression from [cancel-exits-zero-after-payment](cancel-exits-zero-after-payment.md). At a current checkpoint, the command took any cancellation entry for its own, and so ignored that ID's retry. A current checkpoint can still lack entries.

**Fix.** A paid retry is always reported. A retry ID is left uncancelled only if the entry has the expiry of the cancellation that the node stored for this run.
Comparing the entry's time with the command's clock was rejected, since a skew would use up a retry ID per row.

**Cost.** After a failover within one run, a row uses up a second retry ID. If two secondaries give their cancellations one expiry, a retry that is still pending elsewhere is missed.

**Test.** `TestCancellationAtALaggingNodeFindsThePaidRetryOfACancelledRow`.

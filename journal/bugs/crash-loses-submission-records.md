# After a crash, final payments had no record of their token

Found by an independent tester (a model), testing access. The reproducer is `crash-loses-submission-records`.

**Symptom.** After a SIGKILL, the transfers of the last 40 ms became final, and no log record named them.

**Cause.** The record waited in two queues, while the outbox's fsync and the response did not.

**Fix.** The outbox's writer empties both queues before each write, so the record leaves the process before its operation can be stored. Signed
counter legs, other members' batches, and changes of tokens and approvals do the same themselves.

**Rejected.** The token's name in the outbox record changes a format, and covers neither tokens nor approvals. Waiting in the request would hold
its CPU permit.

**Cost.** One write to standard error per write of the outbox, and so more and shorter records. A blocked output delays payments by 1 s once per
minute, and loses records as before. A power loss can still lose what the log's reader has not synced.

**Tests.** `TestAcknowledgedSubmissionIsLoggedDespiteSIGKILL`, `TestSyncWritesAtOnceAndWaitsOnlyOnceForABlockedOutput`.

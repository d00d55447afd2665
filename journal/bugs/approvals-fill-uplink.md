# Approvals fill the link to a secondary node (open)

**Found by** an independent tester (a model), testing the clients.

**Symptom.** With 1,000 approvals whose memos have 1 KB, an idle primary sent its secondary 8 Mbit/s. While five were approved per second, a link of 20 Mbit/s was full, and a new token or approval arrived after 16 to 20 s. No payment was slow or wrong.

**Cause.** `runTokenReplication` sends all tokens and approvals every 2 s, and within 50 ms of a change, without waiting for the previous export.

**Open.** No code was tried. An export of only the changes needs a new message, because a revocation on protocol version 4 relies on a report that follows all approvals.
Waiting for an empty queue would let the other traffic of the history lane delay revocations and declines.

**Test.** `TestKnownIssueEachExportRepeatsAllApprovals` shows the cause.

# A secondary node reported a rejection that an acknowledged retry followed

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `unpaid-report-after-retry`.

**Symptom.** A look-up with `wait=final` at the other node of the member gave `rejected` at once, and the retry then paid.

**Cause.** Only the accepting node knew the attempt before it was in a block.

**Fix.** After the fsync and before the acknowledgment, the node announces each attempt with a predecessor to its member's other nodes and waits for their confirmations. They give 503 for the earlier outcome, or keep waiting, until the attempt is on the ledger or has passed. A recorded run then showed the earlier outcome at a node that had just returned from a partition, so the announcements of pending attempts are also repeated every 200 ms. The two messages are optional types, so a node of 0.2.0 gets none.

**Rejected or failed.** Asking the other nodes at each look-up fails when the accepting node is down. Refusing unpaid reports or retries while a node is unreachable would let one failed machine stop every refund.

**Cost.** A write with a retry takes one more round trip between the member's nodes, and one write takes a second more after a node has failed. A node that is cut off, and the nodes of other members, still report the earlier outcome unless the look-up has `retry_of`.

**Tests.** `TestNoNodeOfAMemberReportsAnOutcomeThatAnAcknowledgedAttemptFollows`, `TestAnnouncementEndsWithItsAttempt`, `TestNodeThatWasCutOffLearnsOfAPendingRetry`, `TestSilentNodeDelaysOnlyOneAcknowledgment`, `TestOtherNodeOfTheMemberWaitsForAnAcknowledgedRetry`.

# A secondary node reported a rejection that an acknowledged retry followed

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `unpaid-report-after-retry`.

**Symptom.** A look-up with `wait=final` at the other node of the member gave `rejected` at once, and the retry then paid.

**Cause.** Only the accepting node knew the attempt before it was in a block.

**Fix.** After the fsync and before the acknowledgment, the node announces each attempt with a predecessor to its member's other nodes and waits for their confirmations. They give 503 for the earlier outcome, or keep waiting, until the attempt is on the ledger or has passed. A recorded run then showed the earlier outcome at a node that had just returned from a partition, so the announcements of pending attempts are also repeated every 200 ms. The two messages are optional types, so a node of 0.2.0 gets none.

A node that was cut off still reported the earlier outcome for up to 12 s. Nodes that miss each other's messages now agree through the ledger: one acknowledges a retry only once
its entry is 6 s old, and the other reports an outcome that a retry can follow only at a checkpoint of the last 5 s. So every acknowledged retry is in that checkpoint, if the two clocks are within a
second. The announcements are sent every 200 ms even when empty, so that nodes in contact keep the 12 s of a current checkpoint.

**Rejected or failed.** Asking the other nodes at each look-up fails when the accepting node is down. Refusing unpaid reports or retries while a node is unreachable would let one failed machine stop every refund.

**Cost.** A write with a retry takes one more round trip between the member's nodes. While one is unreachable, a retry's response takes about 6 s, also without `wait`, and an unpaid
outcome gets 503 whenever finality lags by over 5 s.

**Open.** Nodes of 0.2.0 and of other members still report the earlier outcome unless the look-up has `retry_of`. They could know better only if no retry were ever `pending`, which the released manual promises.

**Tests.** `TestNoNodeOfAMemberReportsAnOutcomeThatAnAcknowledgedAttemptFollows`, `TestAnnouncementEndsWithItsAttempt`, `TestNodeThatWasCutOffLearnsOfAPendingRetry`, `TestRetryIsAcknowledgedOnlyOnceACutOffNodeCannotReportTheEarlierOutcome`,
`TestUnreachableNodeBlocksNoReportAndDelaysNoFirstAttempt`, `TestNodeInContactReportsAnUnpaidOutcomeAtAnyCurrentCheckpoint`, `TestOtherNodeOfTheMemberWaitsForAnAcknowledgedRetry`.

**Ended** by [one outcome per ID](../decisions/payments/one-outcome-per-id.md) in protocol version 4, which replaces the code and the tests above. `TestRetryChangesNoReportOfTheUnpaidID` replaces the reproducer.

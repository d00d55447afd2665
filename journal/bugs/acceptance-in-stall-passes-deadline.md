# Bug: acceptance-in-stall-passes-deadline

**Found by** an independent tester (a model), testing the fix of [accepted-after-message-deadline](accepted-after-message-deadline.md).

**Symptom.** In a stall, the creditor's own node took a client-signed acceptance 10 s after `RjctTm`, and it settled. With a deadline that has no UTC offset, a node-signed one settled 11 s late.

**Cause.** The check uses the time of the stalled checkpoint. Without an offset the node relies on the account's timeout, which a stall pauses.

**Fix.** Once the node's time has passed the deadline, a client-signed acceptance that expires later gets 503. It gets `TM01` only once a checkpoint confirms that, since the node's time can be wrong.

The debtor's command sends a deadline without an offset only if the timeout precedes it, and offsets are multiples of 15 minutes. The creditor's node now applies the earliest instant that meets both conditions.

**Rejected.** Writing the offset into the memo would change the content of a started file's payments.

**Cost.** After a stall, an acceptance beyond the original timeout can be refused before the true deadline, which the node cannot know.

**Limit.** The ledger does not store a reservation's original timeout, so the node used the account's present one. That caused [earlier-stall-refuses-acceptance](earlier-stall-refuses-acceptance.md).

**Tests.** `TestClientSignedAcceptanceGetsARetryableRefusalIfOnlyTheClockHasPassedItsDeadline`, `TestAcceptanceExpiresByADeadlineWithoutAUTCOffset`.

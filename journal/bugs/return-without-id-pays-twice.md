# A pacs.004 without a RtrId paid again under a new MsgId

Suspected by an independent tester (a model), checking the record of clients' requests, and then reproduced.

**Symptom.** A partial return was paid twice when its message was resent with a new `MsgId`, as the manual advises for a further retry.

**Cause.** Without a `RtrId`, the return's ID follows from the `MsgId`.

**Fix.** A return without a `RtrId` is sent only while its original has no final return. The released manual already asked for a `RtrId` on a second one.

**In transit.** That check of the plan missed a first return that was not final yet. The outbox now repeats it when it stores the return, and also counts its own
records and the tentative chain, so concurrent requests and older commands are covered. That refusal is retryable, since the first return can still fail.
Both refusals warn that adding a `RtrId` pays again.

**Not enough.** A node cannot see a return that only another node of its member holds. An ID that follows from the original alone
would close that, but a node or command of 0.2.0 would then pay the unchanged message again under its own ID.

**Protocol version 4** replaces both checks by [fingerprints](../decisions/payments/fingerprints.md), which also cover an added `RtrId`.

**Cost.** A message with two returns of one original can have the one without a `RtrId` refused.

**Tests.** `TestReturnWithoutAReturnIDIsNotPaidAgainUnderANewMessageID`, `TestConcurrentResendsOfAReturnWithoutAReturnIDPayOnce`, `TestReturnThatAStoppedNodeHoldsIsRejectedAfterItsResend`, `TestReturnWithoutAReturnIDIsRefusedAfterAReturnOfAnotherNode`.

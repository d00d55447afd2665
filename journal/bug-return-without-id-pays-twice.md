# A pacs.004 without a RtrId paid again under a new MsgId

Suspected by an independent tester (a model), checking the record of clients' requests, and then reproduced.

**Symptom.** A partial return was paid twice when its message was resent with a new `MsgId`, as the manual advises for a further retry.

**Cause.** Without a `RtrId`, the return's ID follows from the `MsgId`.

**Fix.** A return without a `RtrId` is sent only while its original has no final return. The released manual already asked for a `RtrId` on a second one.

**Limit.** The check does not see an earlier return that is still in transit.

**Test.** `TestReturnWithoutAReturnIDIsNotPaidAgainUnderANewMessageID`.

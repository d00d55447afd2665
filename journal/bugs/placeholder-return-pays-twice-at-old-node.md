# A return with NOTPROVIDED paid again at a node of 0.4.0

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** The new command paid a pacs.004 whose `RtrId` was `NOTPROVIDED`. The same message over HTTP at the node, which ran 0.4.0, paid again (G21).

**Cause.** A regression from [return-id-not-provided](return-id-not-provided.md). It derived the ID from the `MsgId`, while 0.4.0 derives it from the placeholder and compares such a return with no other.

**Fix.** The placeholder's ID is used unless the message already has an attempt under its `MsgId`, or another message's return under the placeholder is paid or in transit. The checks of a return without a `RtrId` still apply.
Refusing the placeholder at a node of 0.4.0 was rejected, since it would not cover a repeat at a secondary node that is not yet upgraded.

**Cost.** A second look-up per candidate. As in 0.4.0, another message meets the first return's ID if that return is unpaid, if its memo cannot be read, or if both are sent at the same moment.

**Test.** `TestFirstReturnWithAPlaceholderHasTheIDOfRelease040`.

# A RtrId of NOTPROVIDED counted as an ID

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A second return with that placeholder was reported as settled and paid nothing. The first, sent again with a real `RtrId`, paid twice.

**Cause.** Only an empty `RtrId` or `CxlId` counted as absent.

**Fix.** The placeholder does too. A message that an earlier release sent keeps its ID, which the plan finds by its `MsgId`.

**Cost.** One look-up per such transaction. A return that release 0.4.0 indexed with the placeholder [lacks its key](retried-return-pays-twice.md), and does not refuse a later one with a `RtrId`.

**Test.** `TestReturnIDOfNotProvidedIsAbsent`.

The choice of the ID was [corrected](placeholder-return-pays-twice-at-old-node.md) for nodes of 0.4.0.

# A paid return got a group rejection under a new MsgId

Suspected by an independent tester (a model), by reading, and then reproduced on a devnet.

**Symptom.** A pacs.004 without a `RtrId` was paid. A copy with a new `MsgId` and `SttlmMtd` `INDA` got `GrpSts` `RJCT` (G19).

**Cause.** The ID of such a return follows from the `MsgId`, so `isWhollyUnpaid` looked up an unused ID.

**Fix.** A message with a return without a `RtrId` is never rejected as a group. Checking only for a final return of the original would miss one that is pending, perhaps at another node.

**Cost.** Such a message with a permanent defect gets `PDNG`, or 422 over HTTP, also if it is the first.

**Test.** `TestResentReturnWithoutAReturnIDIsNotRejectedAsAGroup`.

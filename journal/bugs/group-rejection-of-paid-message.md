# A damaged copy of a paid message got a group rejection

Found by an independent tester (a model), testing earlier leads. The reproducer is `group-rejection-of-paid-message`.

**Symptom.** A copy with a wrong `NbOfTxs` got `RJCT` without its reference, and at a node that had lost its disk.

**Cause.** Finding no attempt counted as knowing of none.

**Fix.** The group is rejected only if every ID could be derived, and is absent at a current checkpoint.

**Cost.** Such a message gets 422 instead of a pacs.002.

**Tests.** `TestGroupIsRejectedOnlyIfEveryIDIsKnownToBeUnused`.

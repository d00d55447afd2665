# With a current epochs file, a removed member's node refused all reads

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** It had every entry up to its removal, and responded with 503 "catching up from epoch 2 to epoch 3".

**Cause.** `IsBeforeProvenEpoch` stayed true, because the node may never read the later epoch. Only the status had an exception, and neither the API nor the outbox.

**Fix.** The predicate itself is false in an epoch that has removed the node's member. The node has compared the end of each earlier epoch with the file, so its ledger is authentic.

**Cost.** None.

**Tests.** `TestRemovedMemberReadsItsLedgerWithALaterEpochsFile`.

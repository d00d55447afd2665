# A repeated `promote-secondary` suggested `--force`

An independent tester (a model), testing the operator's tools, found it by reading.

**Symptom.** At the node that had just become the primary, the command said only that it could not check the secondary, and that `--force` skips the check. That would have given the role back to the failed node.

**Fix.** The error says that this node is the primary already, and that another promotion would demote it.

**Test.** `TestPromotionNeedsASecondaryThatCouldSign`.

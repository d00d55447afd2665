# The upgrade voided the decisions on payments with a label

**Found by** an independent tester (a model), testing the fixes of tokens.

**How it showed.** A payment that 0.2.0 had approved or declined asked for a new approval.

**Cause.** [The label](approval-ignores-label.md) became part of the approval's ID.

**Fix.** An approval under the earlier ID counts if its stored operation has the same label.

**Tests.** `TestDecisionOfTheLastReleaseCoversItsLabel` failed before. The reproducer passes.

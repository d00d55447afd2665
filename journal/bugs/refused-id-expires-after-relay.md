# A refused ID was consumed when its batch was relayed

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** An operation that got 422 for its lifetime later got an `expired` entry, so the corrected request could not pay.

**Cause.** The debtor's node adopted every passed operation of a peer's batch, whatever that batch's reference allowed.

**Fix.** Only a handoff, which has the zero reference, is exempt from the checks of the lifetime and of a dated ID. It costs nothing.

**Test.** `TestForwardedOperationThatItsReferenceDoesNotCoverKeepsItsID`.

# A secondary that was registered again kept reporting its removal

A review (by a model) of the key replacement suspected it, and a test with nodes in one process confirmed it.

**Symptom.** A node that had executed its removal, and still held its old identity key beside the new one, stayed `syncing` and named no step. Without the old key it returns by itself.

**Cause.** A removed node asks no peer for later epochs. Every registration needs a new `epochs_file`, but the runbook's step omitted that.

**Fix.** The status and the runbook name the step. Letting removed nodes keep dialing was not built, since their peers serve them nothing after the removal.

**Later.** Such a node now [returns by itself](reregistered-secondary-stays-syncing.md).

**Test.** `TestSecondaryThatExecutedItsRemovalReturnsWithItsNewKey`.

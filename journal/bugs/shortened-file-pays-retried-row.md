# A row that a shorter file had dropped paid again

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A rejected row was dropped from its file, paid as JSON under its `retry_id`, and paid again when it came back at another ordinal.

**Cause.** The plan read only the ordinals of the last manifest.

**Fix.** It reads those of all manifests, at the cost of their look-ups.

**Test.** `TestRowThatAShorterFileDroppedIsNotPaidAfterItsRetry`.

# An unpaid row was refused because another row took its ordinal

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Two rows were rejected. The first was deleted and the second retried. A later file with the first was refused as a duplicate.

**Cause.** The search counts a retry [whatever its content](refusal-calls-unpaid-row-paid.md), since it usually is the corrected row.

**Fix.** A retry does not count if its file had sent its content before, at an ordinal that has not paid it. That row has moved, and corrects nothing. The manifest has only one digest for all rows, so the node uses its index of contents.

**Cost.** One more search, only for a retry with other content. A moved row that had no attempt with content still counts.

**Test.** `TestRowWhoseOrdinalAnotherRowTookIsPaidByALaterFile`.

# Bug: inserted-equal-row-pays-twice

**Found by** an independent tester (a model), testing the Go client and payment files with concurrent runs and a killed primary.

**Symptom.** A run paid the last row of a partly paid file. A second run, at a node 1.5 s behind, had a new row before that one, with the
same accounts and amount and another memo. The new row got `id_conflict`, and the moved row was paid again under the next ordinal.

**Cause.** A label covers a memo only if its segment has another row with the same public fields, so the changed file matched its label.
The moved row started a new segment, and left in the same request as the row whose conflict would have revealed the change.
An exchange of two such rows between existing segments had the same effect.

**Fix.** The label does fix the public fields, so a moved row always equals the row at its old ordinal in those. A row is now sent only after each
such row of an earlier segment has an outcome, unless the label covers that row's memo. A conflict stops the run. If the earlier row is refused and has another
memo, the later one is refused too, since the node cannot know what is in transit under that ID. Exchanging the two rows sends the later one. IDs and labels are unchanged.

**Rejected.** A stage end before each new segment: one row that can never be sent would block every appended row for good.
Every memo in the label: files that release 0.2.0 started would no longer match theirs.

**Cost.** At most one more wait for finality per segment, only in a rerun with such a pair of rows.

**Tests.** `TestRowMovedBehindAnEqualRowIsNotPaidAgain`, `TestRowMovedIntoAStartedSegmentIsNotPaidAgain` and `TestRowsAppendedToAnUnfinishedFileArePaid`.

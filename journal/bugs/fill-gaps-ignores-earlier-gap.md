# `restore --fill-gaps` used a backup only for the end of the last gap

Found by an independent tester (a model), testing the operator's tools. The reproducer is `fill-gaps-ignores-earlier-gap`.

**Symptom.** After a lost disk and a later outage, the command filled nothing, although the backup held the first gap. A backup that ended within a gap was ignored too.

**Cause.** A gap shrinks only from its end, and the import looked only at the last one.

**Fix.** The import divides a gap where a range of the backup ends, and then tries each. It stores the division first, because a gap with a filled start would otherwise
look closed after a crash. A balance that a later gap hides comes from the backup.

**Cost.** One savepoint per import that divides a gap.

**Tests.** `TestBackupFillsAnEarlierGapAlthoughItLacksTheLastOne`, `TestBackupFillsTheStartOfAGapAcrossPowerLoss`. `TestGapsAreFilledFromAPrunedBackupAcrossPowerLoss` had
asserted that such a backup fills nothing, and now does so for one that ends before every gap.

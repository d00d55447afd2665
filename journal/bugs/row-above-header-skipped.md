# A row above the header was skipped

Found by an independent tester (a model), testing earlier leads. The reproducer is `row-above-header-skipped`.

**Symptom.** A row with a memo of two lines passed for a title.

**Cause.** A line with unbalanced quotes had no cells.

**Fix.** Its quotes count as text, the lines of one row count together, and so does another delimiter that gives the header's count of fields. Counting under any delimiter without that condition would refuse titles with a few commas.

**Cost.** None.

**Tests.** `TestRowAboveTheHeaderIsNeverATitle`.

# An export under new IDs can pay rows again that look like separate payments (open)

**Found by** independent testers (models), testing payment files and their fixes.

**Symptom.** A file was run with one row, then two, then three. Another file paid a separate payment equal to the second. An export of those three and four new rows, under new IDs, paid all seven. These cases pay again too:

- a file's only paid row, if its export has other rows or another reference;
- a row behind more than 32 later equal entries;
- with the command of release 0.4.0, one repeated row, or two exports in transit.

**Cause.** Equal rows with different stated IDs are separate payments unless [the evidence](../../docs/reference/file-formats.md#rows-that-state-their-id) says that a file is repeated. A file's origin covers its IDs, so each appended state counts as another file, and none of those has several equal rows.

**Open.** Ten other cases of these testers were fixed by more evidence, and four of those fixes refused valid rows. No code was tried for these. Refusing every equal row with a stated ID would end them all, but would refuse the recurring payments that the released manual permits.

**Test.** `TestExportOfAnAppendedFileStillPaysAgainBehindAnEqualPayment` expects the failure of the first case.

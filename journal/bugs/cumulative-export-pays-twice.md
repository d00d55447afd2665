# A small paid file paid again inside a larger export

**Found by** an independent tester (a model), testing a record of clients' requests. It is a rest of [file-with-new-ids-pays-twice](file-with-new-ids-pays-twice.md).

**Symptom.** Three paid rows came back under new IDs with four new ones, and all paid, if the middle one had been retried or equaled the last.

**Cause.** The test for consecutive entries had one position per row: that of the retry, or of the latest of the equal payments.

**Fix.** The node also returns the positions of the other equal entries of the same file, paid or not. Two different rows that equal consecutive ones show a repeated file.

Refusing any two rows that match one earlier file was rejected, since two large messages without `EndToEndId`s share a few payments by chance.

**Cost.** A further scan of at most 32 entries for each row that has a separate equal payment. Rows that the earlier file sent in separate runs count only toward the half of the rows.

**Test.** `TestCumulativeExportIsRefusedAfterARetryOrEqualRows`.

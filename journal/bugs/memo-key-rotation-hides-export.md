# After a rotation of the memo key, an export paid the one row of its file again

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** A token's limit let one row pay, and the member rotated its memo key. The export paid that row again, [as before the fix](limited-file-export-pays-first-row.md).

**Cause.** The digest of a file's rows is keyed with the newest memo key, so the two files had different ones.

**Fix.** The node compares the digest under the key of the earlier payment. Always using the first key was rejected, because a stolen one could then confirm guesses of later files.

**Cost.** One more hash for each equal payment under an earlier key.

**Test.** `TestFilesWithTheSameRowsAreRecognizedAcrossAMemoKeyRotation`.

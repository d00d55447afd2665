# After a rotation of the memo key, a retried file counted as two files

**Found by** an independent tester (a model), testing the fixes of payment files, in one of 400 random histories.

**Symptom.** A file without a reference lacked funds. The member rotated its memo key, and `--retry-rejected` paid the file. Rows were appended, and one paid row got a new ID.
That row paid again, although the same history without the rotation was refused. A plain export of the file was refused in both.

**Cause.** Such a file's origin starts with a digest of its rows under the newest memo key. The attempt and its retry so had two origins, and neither had the several entries that show a repeated file.

**Fix.** The search reports the entries of a file under the part of the origin that identifies its IDs, which no key changes. The stored origins and the rules of the evidence are the same.

**Cost.** Runs of the same IDs with a corrected row, or under another reference, now count as one file too, as unchanged runs do. Two files' IDs have the same hash once in 16 million pairs, and their entries then add up.

**Test.** `TestAttemptAndRetryBelongToOneFileAcrossAMemoKeyRotation`.

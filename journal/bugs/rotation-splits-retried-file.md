# After a rotation of the memo key, a retried file counted as two files

**Found by** an independent tester (a model), testing the fixes of payment files, in one of 400 random histories.

**Symptom.** A file without a reference lacked funds. The member rotated its memo key, and `--retry-rejected` paid the file. Rows were appended, and one paid row got a new ID.
That row paid again, although the same history without the rotation was refused. A plain export of the file was refused in both.

**Cause.** Such a file's origin starts with a digest of its rows under the newest memo key. The attempt and its retry so had two origins, and neither had the several entries that show a repeated file.

**Fix.** The rest of the origin identifies the file's IDs. Entries that share it count as one file if they have different memo keys. The search reports both, as `ids_hash` and `key_generation`.
The stored origins and the rules of the evidence are the same.

**Failed attempt.** The first fix identified every file by its IDs alone. A corrected row's old and new content then added up, and 1 of 2,675 random commands without a rotation got a new false refusal.

**Cost.** That refusal remains possible if a rotation lies between a file's attempt and its correction.

**Tests.** `TestAttemptAndRetryBelongToOneFileAcrossAMemoKeyRotation`, `TestOriginsOfTheSameIDsAreOneFileOnlyAcrossMemoKeys`, `TestCorrectedFileHasAnotherOriginAndTheSameIDsHash`, and the whole history in `TestRowWithAReplacedIDIsRefusedIfItsFileWasRetriedUnderAnotherMemoKey`.

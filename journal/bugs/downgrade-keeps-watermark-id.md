# After a downgrade, the watermark named the wrong vote log

Found by an independent tester (a model), testing the fixes of storage and recovery.

**Symptom.** Four signers upgraded, went back to 0.4.0 with their backups, and later upgraded together. Each took its intact log for outdated, and the ledger needed an override.
Conversely, in a unit test, the log of the first upgrade passed as the latest although 0.4.0 had voted since. Real processes did not fork with it.

**Cause.** Release 0.4.0 overwrites only the [first frame](downgrade-ignores-vote-watermark.md), so the second still named the abandoned log. A watermark without an ID also matched every log.

**Fix.** The second frame repeats the location, and counts only if that is the first frame's. A watermark without an ID matches no log that has voted under an ID, unless it is a copy, which flags the log anyway.
The first start after an upgrade therefore writes the watermark before the log's identity stops being pending, like a first vote.

**Tried.** Refusing a pending identity too failed the upgrade tests: an earlier release can run on a log that this release's `init` has created.

**Cost.** One more sync at that start. If the two releases' first frames differ in length, the watermark still counts as damaged, so the signer needs the replies of a copy.

**Tests.** `TestOnlyTheLogThatVotedUnderRelease4IsLatestAfterADowngrade`, `TestLogOfThisReleasesInitStaysLatestAfterVotesOfRelease4`, `TestLogStaysLatestAfterAFailedFirstStartOfThisRelease`.

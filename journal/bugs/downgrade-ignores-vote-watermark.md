# Release 0.4.0 ignored the watermark of this release

**Found by** an independent tester (a model), testing signers and mixed builds.

**Symptom.** Two of four signers upgraded, voted, and went back to 0.4.0 with their earlier data volumes. They voted with the old logs, and a final transfer was replaced.

**Cause.** The fix of [the erased watermark](one-start-erases-vote-watermark.md) appended the log's ID within the watermark's frame. Release 0.4.0 cannot decode that, and ignores an unreadable watermark.
The file is in the tokens directory, which the disk format does not protect.

**Fix.** The first frame is that of 0.4.0, and a second one in the same sector has the ID. Release 0.4.0 never truncates the file, so a few bytes behind the first frame count as no ID; more than that must be a valid frame.

**Test.** `TestWatermarkStartsWithTheFrameOfRelease4`. In the tester's script, both signers now recover.

# Bug: overlapping-file-is-refused

**Found by** an independent tester (a model), testing payment files.

**Symptom.** A valid new pacs.008 without UETRs failed while earlier files with its `EndToEndId` were settling. Beside three files of 100,000 transactions on an emulated WAN,
the command exited after 4 s with `--timeout 4m`, and sent nothing.

**Cause.** The [search for a removed UETR](ids-removed-pays-twice.md) gets 503 while over 100 pending transfers match, and the command gave up after its client's attempts at that request.

**Fix.** `planFile` repeats the plan after any retryable 503 until `--timeout`, as it does for a node that is not current. That includes the search for the original of a return or recall.
The same file now pays after 18 s.

**Cost.** The file waits for the earlier ones, and still fails if the backlog outlasts `--timeout`. A lasting 503 is reported only after that time.

**Test.** `TestFileWaitsForPendingTransfersWithItsEndToEndID` failed without the fix.

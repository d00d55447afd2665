# For the command of 0.4.0, a file's own paid rows can count as a repeated file (open)

**Found by** an independent tester (a model), testing the fix of [release-4-command-pays-hidden-file](release-4-command-pays-hidden-file.md), whose cost it is.

**Symptom.** A file paid a and b, and two other files each paid one of them again. The first file gained a, b and further rows, and that command sent nothing.

**Cause.** Its search has only the unsent rows, so it equals that of a cumulative export under new IDs.

**Open.** The node can refuse both or pay both. The refusal stays, since the other is a double payment. The current command names its own rows.

**Test.** `TestKnownIssueAppendedRowsOfRelease040CountTheirOwnFile`.

# A retry paid an export that the command of 0.4.0 had sent

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** The command of 0.4.0 paid a file, and its export with new IDs was rejected for lack of funds. `--retry-rejected` with the new command then paid every row again.

**Cause.** The fix of [file-with-new-ids-pays-twice](file-with-new-ids-pays-twice.md) exempted a retry from the payments before its first attempt, as if that attempt had been compared with them.

**Fix.** A payment that may be separate now counts toward the threshold of a repeated file in a retry too.

**Cost.** A retry needs a flag if several of its rows, and at least half, equal payments of other files. So does the retry of a file that needed one. A payment under the same `MsgId` is still exempt.

**Test.** `TestRetryOfAnUncheckedExportIsRefused`.

The cost was [removed](retry-of-separate-rows-is-refused.md) for the attempts of later commands.

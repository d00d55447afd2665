# Bug: continued-file-ignores-revision

**Found by** an independent tester (a model), testing payment files. **Promises:** G4, G6, G7. Money moved.

**Symptom.** A rejected row and an unsent one in a later segment differed only in their memos. The primary stored the retry and crashed. At the secondary, a run with the two rows exchanged
and without `--retry-rejected` paid the retried row again. The other row was not paid.

**Cause.** A run that only continued a labeled segment neither read nor wrote a [revision](deleted-rejected-row-pays-twice.md). The label omitted one memo, and the tombstone hid the other.

**Fix.** If any row without an ID is rejected or expired, every unsent one needs a revision (`findRevisedIndexes`).

**Rejected.** Only reading the revisions would miss one that the node does not know yet, and would not protect a continued row from a later retry.

**Cost.** At a member with a secondary node, continuing such a file adds one rejected entry and one wait for finality, unless the last revision covers the run.

**Test.** `TestContinuedSegmentIsComparedWithTheRevisionOfARetry`. The reproducer's last run is refused, and the row is paid once.

# A bulk request of equal rows got no response

**Found by** the reproducer of `rejected-file-blocks-governance`, whose set-up failed in about a third of its runs.

**Symptom.** A request of 20,000 equal rows with `omit_memos=true` got no response in 40 s, if it followed 9,000 such rows that were not final yet.

**Cause.** All rows of a request are checked against one checkpoint. The search reads the equal entries that have become final since, and discards them.
It then had no match, and only a search with a match was cached, so each row read those 9,000 entries again.

**Fix.** The request caches the result of every search. Which entries count has not changed.
Ending the index query at the checkpoint was rejected: each row would still decode one later record, and every row of a busy node would need a second query.

**Cost.** About 315 bytes for each distinct checked row, until the request's body is read.

**Test.** `TestEqualRowsOfARequestReadTheEntriesAfterItsCheckpointOnce`. Its 100 rows made 2,000 reads without the fix.

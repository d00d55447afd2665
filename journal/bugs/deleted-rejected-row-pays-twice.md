# Bug: deleted-rejected-row-pays-twice

**Found by** an independent tester (a model), testing payment files. The report was lost, so the triggers were derived from the code and reproduced.

**Symptom.** A rejected row was deleted, and `--retry-rejected` ran at a secondary node that was 1.5 s behind, or while the primary was down.
The next row, which the primary had sent, moved up and was paid again as the retry. An exchange of the two rows did the same.

| Cause | Fix |
|---|---|
| The moved row was appended. An append and a retry share no ID, so neither run met the other's label. | At a member with a secondary node, both first put a revision on the ledger: a rejected entry under the next ID of ordinal 0, with the digest of the whole file. The later run reads it or gets a conflict. |
| The moved row was in a labeled segment, and a row with its accounts and amount took its ordinal. The label omits that memo, and ignores a corrected row. | A changed retry is refused while it has the public fields of such a row without a known attempt, and another memo. |

The IDs and labels of payments are unchanged, and no release looks up ordinal 0.

**Rejected.** Planning again at a later checkpoint covers the lag, but not a row in the outbox of a node that is down. Consuming the ID after the file's
last ordinal would make release 0.2.0 refuse the file as shortened.

**Cost.** At a member with a secondary node, one rejected entry and one wait for finality per run that retries, or that appends to a file with a row that is not final.
If a row of that run is never sent, a changed file needs `--assume-unchanged` for `max_lifetime_ms`.

**Limits.** Release 0.2.0 neither writes nor reads revisions. A member with one node writes none, since that node knows its attempts. By reasoning, it
is exposed if it loses its disk while a producer withholds the appended row until after the changed run. That was not reproduced.

**Tests.** `TestRowThatAnotherNodeSentIsNotPaidUnderAnotherOrdinal`, `TestRowThatAnotherNodeSentIsNotPaidAsTheRetryOfAnExpiredRow`, `TestRetryDoesNotRepeatARowWhoseMemoTheLabelOmits`,
`TestFinishedRevisionPermitsCorrectionsAndAppendedRows` and `TestUnfinishedRevisionRefusesChangesOnlyUntilItsPaymentsExpire`.

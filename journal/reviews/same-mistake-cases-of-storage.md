# The further cases in the reports on storage, vote logs and the audit

Each report of the bugs of release 0.4.0 names other places with the same mistake. A model checked those against the code, after the main cases had been fixed.
"Held" means that the earlier fix covered the case. "Fixed" means that it did not, and that the named test failed before this review's change.

| Report | Case | Result | Test |
|---|---|---|---|
| `one-start-erases-vote-watermark` | A new log after `votes.corrupt`, and one image twice | Held | `TestOnlyTheLogWithTheLatestVoteIsTrusted`, "one old image twice" |
| | A new log after `restore`, and the old directory moved back | Held | The same, "an old image after a start on an empty volume" and "the original volume after another log has voted" |
| | `override-recovery` deletes the watermark | Held | The same, "an old image after an override" |
| `image-before-first-start-skips-recovery` | A second `init` beside the tokens directory | Held | The same, "a second init" |
| | An image of release 0.2.0 | Held | The same, "an old log without an origin file" |
| `overwritten-directories-fork-ledger` | The daily limit after `cp -a` | Held | `TestOverwrittenTokensDirectoryForgetsNoSpending` |
| `statx-error-disables-copy-detection` | The token store | Held, through `HasFileID` | `TestCopyHasAnotherIDWithoutStatx`, `TestCopiedDirectoryHasNoShareOfTodaysLimit` |
| | Systems other than Linux | Held, by reading | None runs there. |
| `restarted-keeper-claims-missing-memos` | Clean restarts, and kills of all nodes | Held | `TestRestartedSubscriberClaimsNoFilteredEntry`, `TestFalseClaimsOfRelease4AreRepairedBeforePruning` |
| `new-signer-prunes-unconfirmed-entries` | A wiped signer replays its promotion | Held, by reading: a replay marks the same commits | `TestNewSignerKeepsUnconfirmedEntries` has the live promotion. |
| | The handover count, the removal guard and a second download | Held, by reading: all use `GetWholeRanges` | `TestEntriesCountAsWholeFromTheGainOfARoleOn` |
| `truncated-history-hides-backfilled-entries` | A copy of the log from before the end of the backfill | Held | `TestOpenRefusesFilesFromBeforeTheEndOfABackfill` |
| | Records of `restore --fill-gaps` | Held; the test is new | `TestOpenRefusesFilesFromBeforeAnImportOfGaps` |
| `outdated-proof-store-empties-statements` | The marks of unknown outcomes | Held from the next savepoint on | `TestOpenRefusesAnArchiveWithoutTheMarksOfUnknownOutcomes` |
| | Corrected times | **Fixed**, from the next savepoint on | `TestOpenRefusesAnArchiveWithoutTheCorrectedSlots` |
| | A backfill that no savepoint follows | **Fixed** | `TestOpenRefusesAnArchiveFromBeforeABackfillThatNoSavepointFollows` |
| | An outdated `state/filtered-ranges` | Held | `TestOutdatedOrLaterFileOfFilteredRangesCausesNoFalseClaim` |
| `fill-gaps-imports-abandoned-entries` | A rehearsal's backup with entries of its own | Held | `TestGapsAreFilledOnlyFromABackupThatTheLedgerContains` |
| `archive-copy-serves-abandoned-entries` | `archive/tree`, and an archive on a surviving volume | Held | `TestArchiveOfAnAbandonedLedgerIsReplaced` |
| `slow-source-stops-archive-download` | One slow member in each region | Held: each keeper demotes it by itself | `TestSlowSourceDelaysOnlyItsTurn` has one region. |
| `unreadable-archive-file-stops-keeper` | `ESTALE`, and other errors of one file | **Fixed** | `TestChunkIsFetchedAgainAfterAnyErrorOfItsFile` |
| | `EMFILE` | Held: the read fails, and the file stays | `TestLackOfDescriptorsDiscardsNoChunk` |
| `newest-backup-of-subscriber-is-lost` | A newest backup that has pruned | Held | `TestStoredOffersProveTheSnapshotOfTheNewestBackup` |
| | A later backfill across a lost memo | **Fixed** | `TestBackfillPassesAMemoThatWasLostWithEveryDisk` |
| `replaced-primaries-strand-returning-signer` | A change of roles, after which the former signers stop | Held; the test is new | `TestReturningSignerCatchesUpAfterTheOtherSignersHaveGivenUpTheirRoles` |
| `removed-member-cannot-read-archived-entries` | A removal during the backfill | Held; the test is new | `TestMemberThatIsRemovedDuringItsBackfillClosesItsGap` |
| | An older backup after the removal | Held; the test is new | `TestRemovedMemberRecoversFromABackupThatPrecedesTheSignersBase` |
| `outcome-unknown-forever` | The runbook pays again on the creditor's word | Not fixable: nothing proves that a gap has no payment | None |
| `receipt-across-backfilled-gap-is-gone` | Refusals, timeouts and the creditor's node | Held; the test is new | `TestReceiptProvesAReleasedReservationBeforeAGapAtBothParties` |
| | A restored backup with the open reservation | Held, by reading: it has the same gap | The same |
| | Proofs of earlier entries for a peer's backfill | **Fixed**, for gaps that close from now on | `TestBackfillCompletesTheAuditPathsOfTheEntriesBeforeTheGap` |
| `pruned-receipt-fails-trusted-checkpoint` | Receipts from before a snapshot, and backfilled ones | Held; the test is new | `TestReceiptsFromBeforeAndInsideAGapHaveACheckpointOfTheCurrentEpoch` |
| `lagging-keepers-cause-permanent-410` | A lagging holder, and a page that ends at the head | **Fixed** | `TestLaggingHoldersServeAPrunedPageThatEndsAtTheHead` |
| | `CheckRangeIsAvailable`, the probes and `FetchLastEntry` | Held, by reading: each gives 503 while keepers claim the entry | `TestKeepersThatLagServeAPrunedPage` has that rule. |
| `page-with-memo-in-gap-aborts` | A return in a camt.053 | Held; the test is new | `TestStreamedResponseIsRefusedBeforeAReturnOfATransferInAGap` |
| | A ledger page inside the gap | Held; the test is new | `TestLedgerPageWithAnOwnMemoInsideAGapIsRefusedRetryably` |
| `large-payloads-block-audit-export` | A peer's request for its entries | **Fixed** | `TestLargeEntriesOfAMemberAreReadFromAChunkInBoundedParts`, `TestLargeEntriesOfAMemberAreRecoveredAndListedInBoundedParts` |
| | Listings of the member's history | **Fixed** | The second of those |
| | `countKnownEntries`, the recount of limits, the check of memos, the verification of a backup | Changed to the bounded reads | No test measures their memory. |
| | `copyChunk` and the event stream | Held | `TestLargeEntriesAreReadInBoundedParts` |
| `full-disk-node-cannot-start` | A subscriber without a reserve | Held | `TestNearlyFullDiskHasTheMinimumReserve` |
| `last-holder-cannot-be-removed` | A Byzantine holder that serves only samples | **Changed**: the fix had weakened a promise | `TestSuspendedLastHolderIsRemovedOnlyOnceItsNodeLacksTheEntries` |

The other reports of these groups name no further case, or only another report.

## A deleted test

`TestLogThatAnEarlierReleaseStartedAfterTheWatermarkStaysIntact` required that a log without `origin` which precedes the watermark is only flagged as a copy. That was [the bug](../bugs/image-before-first-start-skips-recovery.md).
The case "an old log without an origin file" has the same state, and requires recovery from a quorum. Its failed first start is in `TestLogStaysLatestAfterAFailedFirstStartOfThisRelease`.

## Leads that were not tried

- A rehearsal that added no entry has a ledger that is a prefix of the real one, but a later head. `restore --fill-gaps` takes that head's time as the start of the remaining gap, so a statement could omit entries until the gap closes.
- A node that has imported an abandoned ledger's entries under release 0.4.0 does not notice that.
- `restore` refuses an unauthenticated backup that has an own entry with a lost memo.

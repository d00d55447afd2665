# The further cases of the reports on the outbox, the order of rows and payment files

Each report of those bugs of release 0.4.0 names other places with the same mistake. This review read the code of each case, and added a test where none covered it.
*New* marks such a test. The new tests of the outbox's restarts and sequences fail when the fix is taken out. The other new tests of cases that already held were only seen to pass.

## The outbox

| Report | Case | State | Test |
|---|---|---|---|
| restore-expires-paid-transfer | Cancellations of restored records after a cutoff | Held | `TestPaidAttemptIsNotCancelledForACutoffBeforeTheTrustedEpoch`, new |
| | A start from a snapshot | Held. The test uses a transfer, since the hold does not depend on the kind. | `TestPaidAttemptIsNotSentAfterAStartFromASnapshot`, new |
| paid-id-expires-with-short-window | A new signature after a key rotation | Held | `TestPaidAttemptIsNotSignedAgainWithAShortDuplicateWindow` |
| | A first signature after a wait for a route | Held | `TestPaidAttemptIsNotSignedAfterAWaitForARoute`, new |
| replayed-cutoff-drops-transfer | A signature during the replay | Held | `TestReplayedCutoffDoesNotDropALaterTransfer` |
| rows-reordered-after-state-loss | An older snapshot | Held | `TestDatedRowKeepsItsOrderAfterAStartFromAnOlderSnapshot`, new |
| | A dated ID beyond the reference | Held | The same |
| after-signed-batch-lost-at-restart | A row that repeats a client-signed transfer | Held | `TestRowsFollowTheRepeatOfAClientSignedOperationAfterARestart`, new |
| revocation-strands-replaced-secondary | A node that returns after 7 days | [Open](../bugs/revocation-strands-replaced-secondary.md), with the main case | None of its own |
| missing-expiry-events | A governance action under a replaced key | [Open](../bugs/governance-expiry-has-no-event.md) | `TestKnownIssueGovernanceActionOfAReplacedKeyExpiresWithoutAnEntry`, new |
| refused-id-expires-after-relay | A dated ID | Held | `TestForwardedOperationThatItsReferenceDoesNotCoverKeepsItsID` |
| | A later replay by any peer | Held, since the check uses the batch's own reference | The same |

## The order of rows

| Report | Case | State | Test |
|---|---|---|---|
| refused-row-is-overtaken | `--version-3` | Held, and the script passes | `TestNoRowFollowsAnItemThatAReadyNodeRefusesRetryably` |
| | The 503 of a duplicate check in a gap | Held | `TestNoRowFollowsOneWhoseDuplicateCheckMeetsAGap`, new |
| | That of a reindexing, or of a missing memo key | Held by the same predicate | None of their own |
| | A dated ID, and an unavailable signer | Held | `TestNoRowOvertakesOneThatIsRefusedRetryably` |
| | A refusal that is not retryable, but ends: a suspension | [Fixed](../bugs/reinstatement-reorders-file.md) | `TestNoRowOvertakesThoseThatASuspensionRefused`, new |
| dated-row-is-overtaken | A repeat with an unreadable memo | Held | `TestNoRowOvertakesARepeatWithAnUnreadableMemo`, new |
| approval-order-breaks-behind-proxy | A call with over 20,000 transfers | Held | `TestNoTransferBeyondTheBulkLimitFollowsOneThatAwaitsApproval`, new |
| | The main case after a lost connection | [Fixed](../bugs/unapproved-row-in-doubt-is-overtaken.md) | `TestNoRowOvertakesAnUnapprovedOneAfterALostConnection`, new |
| decisions-wait-in-shared-sequence | Decisions after a restart | Held | `TestRestoredDecisionsOvertakePaymentsThatAreOverTheByteQuota` |
| | Bulk refusals | Held | `TestRefusalsJoinNoSharedSequence`, new |
| nil-after-drops-order | Acceptances and refusals | Held | `TestNilUUIDIsNeitherANoteNorAPrecedingID` |

## Payment files

| Report | Case | State | Test |
|---|---|---|---|
| file-with-new-ids-pays-twice | A pacs.008 with new UETRs under its `MsgId` | Held | `TestMessageWithNewUETRsIsRefusedUnderItsMessageID` |
| | Under a new `MsgId` | Held from two transactions on | `TestMessageWithNewUETRsAndANewMessageIDIsRefused`, new |
| retry-of-stated-id-pays-twice | `retry_rejected` over HTTP after 15 days | Held | `TestLateRetryOfAMessageDoesNotPayWhatAnotherMessagePaid`, new |
| | An unsent row of a file that is continued late | Held | `TestLateRunOfAFileWithIDsDoesNotPayWhatALaterFilePaid` |
| two-rows-share-one-payment | A rejected ID and its `retry_id` | Held | `TestTwoRowsWithOneIDAreRefused` |
| cancel-exits-zero-after-payment | `POST /v1/file-cancellations` | Held | `TestCancellationOfAReferenceStopsItsPendingRows`, `TestCancellationOfAReferenceReportsThatItsRowsArePaid`, new |
| | `--cancel --reference` without `--file` | Held | The same |
| earlier-command-pays-version-3-file | `--ids-added`, and another reference | Held, and the script passes | `TestNoReleasedCommandPaysAFileOfVersion3Again` |
| | A removed UETR | Held for all nine pairs of releases | `TestNoReleasedCommandPaysAMessageOfVersion3WithoutItsUETR`, new |
| old-command-misreports-retried-row | Releases 0.1.0 and 0.2.0 | Held | `TestReleasedCommandDoesNotReportARetriedRowAsRejected` |
| equal-payments-flag-disables-all-checks | A successor, with or without its file of old payments | Held, but the refusal [advised the flag without a bound](../bugs/lost-memo-key-needs-unbounded-flag.md) | `TestBoundExemptsOnlyThePaymentsOfAPredecessor`, new |
| | A lost memo key | [Fixed](../bugs/lost-memo-key-needs-unbounded-flag.md) | `TestBoundExemptsOnlyThePaymentsOfALostMemoKey`, new |
| control-sum-admits-cut-row | A cut memo or `id` | Held | `TestControlSumConfirmsOnlyACutAmount` |
| | A cut `creditor` or `debit_account` | Held | `TestControlSumConfirmsNoCutCreditorOrDebitAccount`, new |
| deadline-follows-machine-time-zone | Every other time | Held. A date is UTC for both the command and the node. | `TestEveryTimeWithoutAUTCOffsetNeedsATimeZone`, new |
| lagging-rerun-reports-new-payment | A file without IDs | Held | `TestRerunOfAFileWithoutIDsAtALaggingNodeIsARepeat`, new |
| defective-file-is-sent-in-part | `--future-id`, and its `--cancel` | Held, and the script passes | `TestFileWithAnIDFromTheFutureSendsNothing` |
| | Two returns of one transfer, one without a `RtrId` | Held | `TestMessageWithARepeatedReturnSendsNoOtherOne` |
| released-file-blocks-own-equal-row | Attempts that expired or were refused | Held. The script passes with `--without-ids` too. | `TestRetryOfAnExpiredOrRefusedVersion3RowDoesNotRefuseItsEqualRow`, new |
| version-3-transfer-resembles-row | The reverse order, and an evicted fingerprint | [Open](../bugs/version-3-transfer-resembles-row.md), with the main case | None of their own |
| return-ignores-original-amount | A camt.056, and a rejected payment with another amount | Held | `TestOriginalAmountOfARecallExcludesPaidAndRejectedTransfers`, new |
| doubled-carriage-return-is-refused | CR endings with a line feed in a memo | Held | `TestEveryLineEndingGivesTheSameCells` |
| | Opening balances | Held | `TestBalancesWithAQuotedLastCellTakeEveryLineEnding`, new |

The reports of `pending-without-payment-key`, `refused-batch-row-expires-at-activation`, `after-final-row-loses-order` and `refusal-blocks-unpaid-row` name no further case.

## Files as people save them

`--dry-run` read 67 variants of a CSV file and 20 of a pacs.008, with other encodings, delimiters, line endings and spellings. None was misread, and none crashed.
Three ordinary forms are refused on purpose, each with its cause: a last memo without a line ending, an amount with an exponent, and a value in an unknown column.

## Leads on the comparison of files

An independent tester (a model) ran 81,000 random commands on the fixes without a double payment, and left these leads:

- A rotation of the memo key gives a file without a reference two origins, so its attempts and its retries do not add up in `findRepeatedOrigins`. That was [a bug, and is fixed](../bugs/rotation-splits-retried-file.md).
- The refusal of 10,000 rows with 11 equal payments each took 8.5 s, against 1.3 s before these fixes.
- A suspended member's large file says that the outcome of its unsent rows is not known yet.
- From the code: a weekly file without a reference is refused if one row of last week's was retried within 5 days.

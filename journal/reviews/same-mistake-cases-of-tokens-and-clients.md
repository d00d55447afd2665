# The further cases in the reports on tokens and clients

Each tester's report on release 0.4.0 names other places with the same mistake. A model checked those on tokens, limits, clients and the packaged services against the code, after the main cases had been fixed.
**Fixed now** marks a case that was still broken; its test failed before the change. *New test* marks one that held, and had no test. The 38 reproducers of the main cases, other than those on memory, passed before those changes.

## Revocations

| Report | Case | Result | Test |
|---|---|---|---|
| `keyless-node-revocation-has-no-fence` | The 5 s until the primary's fence | Held | `TestNodeWithoutAPaymentKeyWaitsForTheFenceOfAnother` |
| | An only node that has signed, and restarts without its key | Held | `TestOnlyNodeWithoutAPaymentKeyRevokesOnceNothingCanPay` |
| | A decline does not cancel the ID | [**Fixed now**](../bugs/keyless-decline-is-forgotten.md) | `TestDeclineWithoutAPaymentKeyWaitsForTheCancellationByAnotherNode`, `TestDeclineWithoutAPaymentKeyOutlastsAnOverwrittenTokensDirectory` |
| `revoked-token-creates-token-at-empty-node` | Approvals | Held | `TestNoRouteLetsAnUnconfirmedTokenChangeAnything` |
| | A revocation trusts `isOnlyNode` | Held, *new test* | `TestNodeThatHasNotCaughtUpConfirmsNoDeclineOrRevocation` |
| | A decline trusts it | **Fixed now** | The same |
| | `--backup` | Held | The script passed. |
| `older-tokens-directory-weakens-fence` | Pending operations in the outbox | Held, *new test* | `TestRevocationAfterALostTokensDirectoryEndsThePendingTransfer` |
| | The older token lacks `submit`; the copy lacks the name | Held | `TestRevocationAfterARestoredTokensDirectoryEndsTheForgottenToken` |
| `revoked-approver-approval-pays` | The approvals of a replaced root token | They last until the runbook's next step revokes every requester. | `TestRevocationEndsOnlyThePendingTransfersOfItsToken` covers that step. |
| | An approved pending payment or counter leg | Held | `TestRevocationOfAnApproverCancelsThePendingPayment`, `TestFenceEndsWhatALostTokensDirectoryRecorded`, `TestRevocationOfAnApproverNamesTheSignedCounterLeg` |
| `known-ids-memos-skip-log-and-lease` | The memo in the response to a cancellation | Held | `TestNoRouteReturnsAMemoWithoutItsLease` |
| `removed-secondary-keeps-tokens` | All nodes share the root token | The runbook replaces it. It now also takes the machine out of the proxy, which sent it the new one. | None |
| `reserved-transfer-pays-after-revocation` | A revocation of the payment key | Held in version 5; version 4 is frozen. | `TestRevocationPreventsTheAcceptanceOfAReservation` |
| `revoked-token-revokes-tokens` | `GET /v1/backup` | Held | `TestNamedTokenWithoutALeaseCanOnlyDescribeTheNode` |
| `removed-machine-reaches-lagging-node` | Its declines | **Fixed now** | `TestNodeThatIsBehindTakesADeclineOnlyFromANodeThatItStillTrusts` |
| | It learns hashes and declined payments | [Unchanged](../bugs/removed-machine-reaches-lagging-node.md): they predate the lag. | None |
| `revoked-token-reads-at-cut-off-node` | Memos of known IDs | Held | `TestNoRouteReturnsAMemoWithoutItsLease` |
| `version-3-payment-survives-fence` | A pending transfer at the primary | Open: a sent batch can pay, and the revocation says so. | `TestRevocationIsConfirmedOnlyOnceNoOperationOfVersion3CanPay` |
| `version-3-revocation-ends-no-payment` | Counter legs, and payments held in a suspension | Open: version 3 is frozen. The revocation gets 503 for every token with `submit`. | `TestRevocationInVersion3DoesNotSucceedWhilePaymentsCanPay` |
| `access-log-loses-payment-records` | A power loss | Unchanged: the node does not sync its log. | None |

## Limits, approvals and votes

| Report | Case | Result | Test |
|---|---|---|---|
| `old-proposal-reverts-suspension` | A suspension, roles, parameters, `--issuer` | Held | `TestLedgerRefusesAProposalThatRevertsALaterVote`, `TestProposalCannotRevertALaterVote`; the script passed. |
| `decline-succeeds-for-paid-transfer` | `--missing-memo-key` | Held | `TestDeclineFailsIfItsIDIsPaidWithAnotherMemo`; the adapted script passed, and the original cannot set up. |
| `submit-token-cancels-any-payment` | Recalls and file cancellations | Held | `TestTokenWithLimitsRecallsOnlyItsOwnPayments`, `TestTokenWithLimitsCancelsOnlyItsOwnFiles` |
| `second-upgrade-refunds-daily-limit` | Release 0.3.0 drops `expires_at` | **Fixed now** | `TestExpirySurvivesATokensFileThatRelease030HasRewritten` |
| `daily-limit-spent-twice-after-overwrite` | Client-signed payments; `--keep-data`, `--transfers` | Held | `TestClientSignedChargesOutlastARestartAndAnOverwrittenTokensDirectory`, `TestOverwrittenUsageWithLostOffersLeavesNoLimit`; the script passed. |
| `removed-secondary-keeps-share-days-later` | A node that was down, beside a remaining secondary | Held, *new test* | `TestNodeThatMissedARemovalSharesALaterDayWithTheRemainingNode` |
| `new-secondary-ends-limit-refunds` | A rotation of the identity key | Held | `TestChargeIsRefundedAfterARegistrationAndARotation` |
| | The recount after an overwrite | **Fixed now** for a key that the copy lacks | `TestOverwrittenUsageRecountsThePaymentsOfEveryFormerIdentityKey` |
| `daily-limit-overcharges` | A cancellation at another node | **Fixed now** | `TestEntryFromAnotherNodeRefundsOnlyAnUnpaidCharge` |
| | A crash between a hold and its release | [Open](../bugs/daily-limit-overcharges.md) | `TestKnownIssuesOfTheAPIStillShow` |
| `expired-tokens-block-token-creation` | The eviction of fences | By the code, a valid token with `operate` can cause one with over 10,000 revocations, spread over two sets of tokens. A node fences a revoked token again within 5 s. Not tried. | None |
| `suspended-member-cannot-follow-runbook` | Payment files after a new memo key | The runbook names the flag. | None |

## Memory and the signer

| Report | Case | Result | Test |
|---|---|---|---|
| `invalid-bulk-items-exhaust-memory` | `/concurrent`, acceptances and refusals | Held, *new test* | `TestEveryListRouteRefusesAnOversizedItem`, `TestEmptyItemsUseUpTheMemoryBudget` |
| | A camt.056 with empty transactions | Held | `TestMessageIsChargedForItsTransactions` |
| `repeated-field-exhausts-memory` | JSON, `/equal`, `/concurrent`, other repeated fields | Held, *new test* | `TestOversizedItemIsRefusedBeforeItIsDecoded`, `TestEveryListRouteRefusesAnOversizedItem`, `TestBodyIsChargedForItsArrays` |
| `one-token-takes-memory-budget` | Other tokens' small bodies | Held | `TestOneTokenCannotTakeTheMemoryOfAnother` |
| | Statements, and the root token's large requests | Held, *new test* | `TestOneTokenLeavesMemoryForStatementsAndLargeRootRequests` |
| `refused-counter-legs-disable-signer` | A burst of permitted counter legs | Held | `TestOnlyAFewPermittedCounterLegsReachTheSigner` |

## Clients

Four reports name no further case: `failover-node-forges-rejection`, `failover-event-shows-later-outcome`, `released-client-reverses-expiry` and `own-reservation-never-clears-suspense`.

| Report | Case | Result | Test |
|---|---|---|---|
| `gateway-error-is-final-refusal` | `lindqvist transfer` and `lindqvist events` | Held, *new test* | `TestCommandsRetryAfterAGatewayErrorWithACode` |
| | Secondary and failover nodes | Held, *new test* | `TestGatewayErrorMovesACallToTheNextNode` |
| `aborted-protobuf-upload-pays-part` | The six other protobuf routes | Held | `TestProtobufBodyWithoutALengthSubmitsNothing` |
| `bulk-keeps-refusal-of-paid-item` | A lost response; acceptances, batches and ordered transfers | Held | `TestRefusedItemIsInDoubtAfterARepeatWithoutAResponse` |
| | Refusals | Held, *new test* | `TestRefusedDecisionIsInDoubtAfterARepeatWithoutAResponse` |
| | A first 502 or 504 | Held, *new test* for the backoff | `TestOnlyANodesRefusalIsWithoutDoubt`, `TestFirstGatewayErrorIsInDoubtIfTheContextEndsBeforeTheRetry` |
| `reads-go-backward-after-failover` | A receipt or the network raises nothing | Held | `TestBalanceDoesNotGoBackwardAfterAFailover` |
| | A pacs.008 or camt.053 raises nothing | Held, *new test* | `TestMessageReadsRaiseTheSeenSize` |
| | Four reads send no `min_ledger_size` | Held | `TestEveryReadOfTheLedgerStatesTheSeenSize` |
| `rejected-entry-blocks-failover-stream` | A cancellation or a fence | Held | `TestIllFormedOperationDoesNotBlockTheStreamOfItsCreditor` |
| | A token revocation | Held, *new test* | `TestIllFormedTokenRevocationDoesNotBlockTheStreamOfItsCreditor` |
| `failover-stream-restarts-its-scan` | A broken connection discards the verified entries | Held, *new test* | `TestVerifiedSkippedEntriesOutlastABrokenConnection` |
| `slow-failover-body-delays-batch` | Receipts and epochs; look-ups use the same timeout | Held | `TestSlowResponseOfAFailoverNodeDoesNotHoldABatch` |
| `slow-receipts-hold-failover-stream` | Ledger pages; a decision's second receipt has the same timer | Held | `TestSlowVerificationDoesNotExtendTheTurnOfAStream` |

## Packaged services

| Report | Case | Result | Test |
|---|---|---|---|
| `destroyed-old-key-stops-signer` | Any unusable key that is listed first | Held | `TestSignerServiceRunsWhileAnyKeySigns` |
| | Only the registered key fails | The service keeps running, and the node's own probe of that key fails `/readyz`. | None for the service |
| `module-outage-at-login-stops-signer` | The agent has exited, or does not listen yet | Held, *new tests* | `TestSignerServiceStaysStoppedOnlyIfAPresentModuleRefusesItsLogin`, `TestSignerServiceLogsInOnlyOnceItsAgentListens` |
| `haproxy-resolves-names-only-at-start` | All `server` lines | Held | `TestNodeIsReachedThroughTheHostsFileAndAfterAMove` |

# Tests that failed now and then on a loaded machine

A model repeated the suite 41 times with more processes than cores. One failure was [a bug of the product](promotion-reports-an-error.md). The others were wrong tests.

| Test | Failures | Cause | Replacement |
|---|---|---|---|
| `TestReturnWithoutAReturnIDIsRefusedAfterAReturnOfAnotherNode` | 4 | The outbox applies a commit asynchronously, and the test expected the refusal at once. The retryable 409 that it got is right. | It waits for the 409 to end, and then requires the same refusal. |
| `TestUnsignedPrunedBackupFillsAGapOnlyIfAssumedUnaltered` | 2 | The node had no gap. Its log showed that it had replayed all 65 blocks while it downloaded the snapshot of height 50, which takes 200 ms on loopback. | `downloadSnapshot` lets the node send only snapshot messages until the download ends. Two other tests had the same premise, and use it too. Before, 3 of 60 runs failed so under load; after, none of 60. |
| The state store's tests that list files | 1, in a CI run | Pebble deletes obsolete tables in the background, between the listing and the `Stat`. | A file that is gone is skipped. |

A wrong guess for the second: the node had waited out `decisionTimeout`. The failing runs were no slower than the others.

## Two nodes' batches in either order

`TestPendingMessageWithARemovedUETRIsPaidOnce` expected `AM05` for the second of two equal messages at two nodes, and once got `ACSC`. That looked like a double payment. In 3,200 runs on starved cores it happened 81 times, and each time the first message had `AM05`: its node had signed later.
The test now reads both outcomes, and requires one payment and one `AM05`.

## Recovery from one node's history

`TestOverriddenSignersFinalizeNothingBelowABackupOfALaterEpoch` failed in 2 of 44 runs, because a signer lacked the payment after the harness's general timeout of 20 s.
In 69 further runs the signer had it after 8 to 24 s, with a median of 15 s; commit 7a472eb5 took 9 to 26 s in 42. None stalled. The signers fetch two epochs from one of four peers, which they poll at random. Why the shortest run takes 8 s was not traced.
No promise bounds a recovery from backups, so that step now waits up to 2 minutes. The assertions are unchanged.
`TestLedgerContinuesFromABackupWhoseIdentityKeyTheOthersLack` has the same step, failed in 1 of 72 runs, and now waits likewise.

## A restart beside the test ledger's commits

`TestRevocationOfAnApproverNamesTheCounterLegOfAChangedApproval` failed once under the race detector. The harness stopped and resumed a node while its own goroutine was finalizing, so that node missed a commit, and the next one panicked. The product was not involved.
A restart now holds the test ledger's lock throughout.

## Two set-ups that depended on the schedule

- `TestRevocationOfAnUnknownNameFailsUntilANewStoreHasImportedTokens` once got 503 for its last revocation. A store dates its start by the ledger time at its first use, and the test ledger's time runs ahead with each block, so that start probably followed the token's creation.
  Since [every store's start counts](silent-descendant-leg-pays.md), that is a gap. The harness now confirms each store's time when its node starts, as a real node does.
- `TestEntriesOfVersion1AreFetchedWithTheTimesThatAThirdOfTheSignersConfirm` once got a short page. A fetch does not wait for the slowest signer, so 20 fetches in no time can fill that signer's queue of six, and it then drops the request for which it is needed.
  The test now lets the signers finish between fetches. A real export can meet the same delay of 10 s, without a wrong result.

## No transfer in flight

`TestTransfersInFlightAtARevocationBecomeFinalInVersion3` failed in 1 of 6 runs with injected delays: its sender was held up, so its last transfer was final at the revocation. The product was right.
The test now also withholds one transfer from the producers until the revocation, and requires that one to be in flight. The load and the assertions on all outcomes are unchanged.

The injection is an `-overlay` of the runtime, in which a random `select` or `Mutex.Lock` sleeps for up to 200 ms. Unlike a suspension of the process, it delays one goroutine against the others.

## Midnight

Twelve tests need one day of ledger time for a daily sum or a position. They call `testtier.AvoidMidnight`, which waits for the next day in the last two minutes of one.
With a shifted clock, the tests of the API, the token store, the payment files, the client and the commands passed from 23:54 on 31 January and from 00:00 UTC.

## Waits that come near their timeout

A patched copy of testify logged the share of its timeout that each wait took. `TestReturningSignerCatchesUpFromSubscribers` took 6 s or 18 s of 20 s, and had not failed yet.
In a third of the runs it stopped its signer within a second of the genesis, before that had recorded its first catch-up. Such a node asks the signers for a snapshot for 12 s before it replays, as designed.
The test now waits for that record, and none of 24 runs had the delay. No other wait of the node's tests, apart from those for a fixed ledger time, took over 60%.

## Left

The 36 parallel cluster tests of the node's full tier exceed their timeouts if several processes start them all at once on 8 cores. Three at a time, in three processes, none failed in over ten rounds.
`TestSilentLastHoldersAreRemovedOnceEmptyNodesHaveTheirReplacedKeys` uses up to 12 s of a wait of 20 s, probably because a guard awaits a silent member for 10 s.

# Flaky tests of the API, the transport and the snapshots

A model ran the test binaries of the client, the services, the transport and the stores about 210 times on six overloaded cores, in the full tier or with the race detector, and repeated the suspect tests further. That showed two failures, both in tests of the API. None was a wrong answer of the product. Three injections then exposed rarer ones:

- suspending a test process for 1.2 s or 3 s at random times
- a `go test -overlay` with a sleep in the outbox's goroutines
- an overlay of the runtime that counts the timers of a synctest bubble that are already due when a `select` reads them

| Test | Evidence | Cause | Change |
|---|---|---|---|
| `TestRevocationInVersion3DoesNotSucceedWhilePaymentsCanPay` | 1 failure. With a delay of 20 ms in the outbox, five more tests of the API failed. | The outbox applies a commit asynchronously, so it checked the next request against an earlier checkpoint. | `apitest.Ledger.Commit` waits for every outbox. No test of the API then fails with the delay. |
| `TestWaitingRequestReleasesItsOperations` | 1 failure | It had become parallel, and the heap profile has the bulk requests of all tests. | It is serial again. |
| `TestSilentPeerIsDetectedAndReconnected`, `TestIdleLaneClosesIfThePeerIsStillLiveAtTheReplyTimeout` | 3 of 3 runs with suspensions | The transport takes a delay of one heartbeat interval for a suspension, and restarts its reply timeouts. The tests had shortened that interval to 300 ms. | They have the default of 1.5 s: 0 of 4 runs failed. The second still fails if the transport forgets the reply timeout. |
| The snapshots' synctest tests | No failure, but 357 due timers, 13 of them within 20 µs of another thread's | The race detector can crash then ([Go issue 78156](https://go.dev/issue/78156)). The archive's tests, which avoid that with one thread, have 2,519 such pairs. | `sleepFor` starts no timer for a duration of 0, which leaves none. |
| `TestLatestCursorOfASecondaryNodeSkipsEarlierSlots` | It always took 12 s. | It could not fail. It waited for any response but a cursor with the sequence 0, which every cursor now has, and got the 503 for an outdated checkpoint. | It resumes the primary's stream from the secondary's cursor, and requires only the later expiry. |

**What failed.** The default heartbeat interval for all transport tests broke the backpressure test in 2 of 3 runs with suspensions, because that test shortens the reply timeout to 2 s.

**What remains.** With the process suspended for 3 s at a time, three quarters of the time, `TestEveryCallPassesAFailoverNodeThatCannotServeIt` exceeds its 30 s. Since commits now wait, the API's tests no longer meet a lagging outbox after a commit by chance.

## Too few crash points

`TestBackfillRestoresTheMemberHistoryAcrossPowerLossAndPruning` requires three crash points, and once had two. Its seed selected the third at write 405, and Pebble's background work varied the write count from 387 to 494 in 150 runs. The product was not involved.
The test now selects one write in 40, not in 70, so it has its third point at write 203, and about ten in all. A store that archives a page after adding it to the member history failed it in 4 of 5 runs, and the old test's checks in 1 of 5.
The other tests that count their crash points have about twice the writes that they need, or more.

## Three races in the API's test harness

Each test ran in a process of its own, with an overlay of the runtime that delays a goroutine at a random `select`, receive or mutex for up to 0.8 s. It selects rarely executed call sites most often. The product was right in each case.

| Test | Evidence | Cause | Change |
|---|---|---|---|
| `TestOnlyNodeWithoutAPaymentKeyRevokesOnceNothingCanPay` | 9 of 60 runs with delays of up to 0.5 s | `FinalizeUntil` committed a slot of 200 ms every 5 ms. A revocation of 0.3 s put the ledger time 12 s ahead of the clock, which was the test's whole margin. With a lead of 80 s, five more tests failed because their offers or transfers expired. | After ten blocks, `FinalizeUntil` commits one empty block per slot duration: 0 of 60 runs failed. |
| `TestRevocationInVersion3DoesNotSucceedWhilePaymentsCanPay` | 1 panic | `CommitOperations` released the lock between execution and commit, and the goroutine of `StartFinalizing` committed its block. | One lock covers both steps. |
| `TestLookupWaitsForAnUnseenTransfer` | 1 panic | The test ended before the response to its submission, and so canceled it. | It awaits that response. |

Three tests of the API failed only when their process had less than one core for its eight parallel tests. Their loads, limits and assertions are unchanged.

- `TestBulkRepeatGetsItsStateAboveThePeakRate` twice took over 12 s, and so got the refusal for an outdated checkpoint. Its checkpoint is now ahead of the clock, and it passes with a sleep of 13 s.
- `TestStoppedConsumerDelaysNothingAndLosesNothing` twice exceeded the client's request timeout under the race detector. `TestUnreadResponsesOfATokenBlockNeitherPaymentsNorItsRevocation` once took 51 s, and found only 2,664 of its 5,000 requests in progress, probably because of the write timeout. Both are now serial.

# Checking the last features and speed changes of release 0.2.0

## Problem

After 1ea8d76, several features and many speed changes landed within hours. The [promise check](../decisions/lab/promise-check.md) held on them, but its clients used
none of the features, and never the path on which the Go client coalesces its calls.

## Added promises

| Verdict | Promise | Source |
|---|---|---|
| `errors`, `exactly-once` | A bulk or concurrent request has one result per item, at that item's index, also beside an item that fails. | API |
| `decisions` | Bulk acceptances and refusals race like single ones. No decision of an open reservation is refused as `overloaded`. | API |
| `retry-lookups` | A look-up with `retry_of` reports no earlier unpaid attempt. Its 404 is true of its checkpoint, and never comes from the node that acknowledged the retry. | Guarantees |
| `freshness` | A 404 also denies an expiry marker. | Submission |
| `tokens` | A token pays until its revocation. Once that has succeeded, the revoking node refuses it at once, another node as soon as it has the entry, and every node after 12 s. | Tokens |
| `revoked-key` | Attempts expire between the revocation and the replacement of a payment key. | Submission |

| Choice | Reason |
|---|---|
| For 69 s, the schedule separates only the two nodes of some members | In every other partition one of them is not current, so the direct exchange of tokens would have passed the check. |
| `revoked-key` requires one marker in that period, if one was due for 5 s | A limit on each marker would measure the overlapping faults. A key that is never replaced would add the default lifetime of five minutes to each run. |
| The new clients have random streams of their own | A seed gives the older clients the same streams as before. |

## Findings

Each has a test that failed before its fix.

| Defect | Found by |
|---|---|
| A node that had skipped or pruned another member's expiry marker responded with 404. It now gives the retryable 410, without the marker's position, which would have meant that the ID is consumed. | `retry-lookups`: 6 violations in the first run |
| An open event stream of a revoked token kept delivering memos at a node that learned of the revocation only from the ledger. That node also listed the token as valid. | Reading: the ledger was consulted only at the start of a request |
| A node with a gap in its member's history could not write a revocation. | Reading |
| `transfer accept` with several arguments printed "not sent" for a decision with an unknown outcome. | Reading |

One violation was the check's own fault. In an activation run, a restored node responded with 404 although version 2 had executed the ID's marker. A marker that was
requested in version 1 holds no attempt, even if it executes later. That cause is inferred from the marker's position. The rule now exempts those requested up to 12 s after the activation.

| Wrong guess | Result |
|---|---|
| A token's holder can block the revocation by paying with the ID of its expiry marker | The revocation names that entry as its predecessor, and applies. |
| The receipt of a timeout names the creditor as a signer of the memo | A decision's receipt has no memo. |
| Nodes disagree on the grown block limits after pruning, a restore or a split | Eight simulations with a merge depth of 8 s had no invalid block. |
| Pebble's compactions stall without its periodic grant | One waits only while another runs, whose end grants it. `TestCompactionsKeepUpWithoutAPeriodicGrant` guards that across upgrades of the library. |
| `pacedsocket` loses a wakeup when a connection changes its epoll set | 6,686 echo connections with random pacing, half-closes and concurrent closes lost no byte, under the race detector. |

Left as it is: rows no longer wait behind another request's overdraft. If a credit then lets that debit apply, which of the rows fail is arbitrary,
as it already was after any concurrent request.

## Runs

All had 185 s of load at 200 transfers/s in bulk, on 12 shared cores with a load average of up to 140.

| Scenario | Members, seed | Code | Result |
|---|---|---|---|
| `mixed-faults` | 7, 1 | Before the extension | All 22 held |
| `mixed-faults` | 7, 1 | Extended | The false 404 |
| `mixed-faults` | 7, 1 | With its fix | All 25 held |
| `mixed-faults-activation` | 7, 1 | The same | The check's own fault |
| `mixed-faults-activation` | 7, 1 | eb5f0a9 | 24 held. `revoked-key` was not exercised: the revocation took 5 s, and its clients sent for 3 s. They now send for 8 s. |
| `mixed-faults` | 10 with one Byzantine, 2 | eb5f0a9 | All 25 held |
| `mixed-faults-activation` | 7, 1 | 464f85d | All 25 held |

## Changed tests

| Change | As strict as before? |
|---|---|
| `TestHeaderAboveTheScaledLimitsIsInvalid` allows the grown size | **No.** Nothing fixed the constants of the growth, or that version 1 is exempt. A golden vector and `TestBlocksOfVersion1NeverGrow` do. |
| `TestOutboxIsRestoredOnlyUnderEveryPaymentKey` ignored the block files | **No.** Restored. |
| The test of a release 0.1.0 backup deletes the file `unconfirmed` | **No**, by design: such a node now serves no balance until signers attest its snapshot, and the test has none. `TestUnsignedBackupWithoutOldHistoryGivesNoBalanceUntilTheSignersAttestIt` covers that step, but not with a released backup. |
| `TestOverloadedNodeReportsNoProducer` became `TestNodeThatGetsMostBlocksLateReportsNoProducer`; other tests of the fork choice have new times | They follow a changed rule, which this review did not judge. |
| `TestRebroadcastsOfOneTurnAreLimited` allows two shards per recipient; the tests of the memory pools and block limits have new numbers | Yes. They follow changed limits, and stay exact. |
| `TestEveryCombinedAttackUsesItsTacticsAndIsSurvived` traces two octiles instead of the median | Yes. It describes the attack, not the node. |
| `TestOnlyPersistentQueueDelayLimitsTheRequiredPeak` was deleted, and two tests of admission were rewritten | Queue delay no longer starts a limit. `TestSustainableLoadIsNeverRefused` covers stalls and Byzantine filler for the window. |
| The simulator gave slow members one core, and the others two | **No.** That told each node whether it was slow. With one core everywhere `TestSaturatedThirdCausesNoRefusalElsewhere` failed, and with two `TestOverloadIsRefusedAtItsSource`. All now have two, and the node's own queue delay also withdraws the second core. Over five seeds, that moved the first refusal from 2.0–3.1 s to 0.9–1.3 s, and the p99 from 5.1–13.1 s to 4.1–6.8 s. Two of those seeds exceed the test's 6 s. |
| The simulator's minimum capacity was 1, and is now 1.25 times the base load, or the default without large transfers | **No.** Simulations at their base load rarely or never reach the admission rule, so their "no refusal" says little about it. Only the overload tests and the model cover it. |
| `double-vote` in `TestEveryAttackTakesEffectAndIsSurvived` counts the conflicting votes that are sent, not the evidence | Yes, with `TestTimelyDoubleVotesBecomeEvidence`. Signers drop the votes of a final view, so evidence was a matter of chance: 0 to 9 of 21 possible items over six seeds, also at 1ea8d76. The new test sends the first vote early, and requires more than half of the items in each of six seeds. |
| The simulator's forger waits until the core has entered the store's epoch, fc65693 | **Narrower** by the interval between a commit and the core's next step. In it, a forged vote under a signer's own key still starts its recovery, and seed 1051090 stalled. That needs a quorum of keys at the moment of their retirement, which could have forked the ledger just before. |
| The tests of late producers in b5caa45 and 28c7ad4 | Yes. A disconnected producer is now reported, by design and with its own test. Nothing tested that a held anchor keeps the quarantine; `TestHeldAnchorDoesNotEndTheQuarantineWhileTimelyBlocksExtendIt` does. |
| The exemption of markers within 12 s of the activation | Yes. It narrows only the new rule for a 404, and only in activation runs. |
| `paced_reader_test.go` and `work_class_test.go` were deleted | Yes. The first has successors in `pacedsocket`, and the second moved. |

# An independent check of the promises

**Status:** In force. [Protocol version 4](../payments/one-outcome-per-id.md#checks) removed four of its exemptions.

## Problem

The benchmark's history checker and its traffic were written together with the node, so they can share its
misunderstandings. Its clients also never resume events on another node or verify a receipt during a fault. And no fault
schedule could bring a node back with an old disk.

## The promises

`internal/lab/promisecheck` was written from the requirements and the manual, without reading the first checker.

| Verdict | Promise | Source |
|---|---|---|
| `finality` | A final or rejected answer, event, page entry or receipt equals the ledger at that position. | Promise 1 |
| `prefix` | Every checkpoint in any response has the recomputed root of one ledger. | Promise 2 |
| `no-rollback` | A node that keeps its disk never shrinks its ledger or withdraws a terminal status. | Promise 1 |
| `no-double-spend` | Each outcome equals that of a replay from the opening balances. | Promise 3 |
| `tentative` | A tentative event is followed by the same final one, or by a reversal. | Promise 4 |
| `stall` | Without a quorum no new checkpoint appears, and after 30 s new transfers are refused. | Promise 5 |
| `recovery` | Finality resumes, nodes and streams catch up, and each expiry has its event. | Promise 5, API |
| `acknowledged` | An acknowledged transfer is never unknown, and completes with no further submission. | Guarantees |
| `exactly-once` | One entry and at most one marker per ID; a refusal consumes no ID; a conflict has a cause; a repeat is not refused. | Submission |
| `expiry` | An expired attempt never executes, and only a later explicit expiry starts another, also after a lost disk. If the node signed it, it has a final marker that follows its expiry. | Submission |
| `freshness` | A current checkpoint is at most 12 s old and follows a restart or pause; a 404 is true of its checkpoint. | Guarantees |
| `balances` | Balances and statement pages equal the replay at their checkpoint. | API |
| `events` | Final events come in order, once and without gaps, with a cursor that moves between nodes. | API |
| `receipts` | Receipts and consistency proofs verify offline. | Ledger |
| `memos` | Only the two members' nodes show a memo, and unchanged. | Privacy |
| `errors` | Refusals are retryable, an inexact amount is refused, valid requests are not, and no node exits. | API |

Promised but not covered: latency, exchanges, issuance, governance, payment files, retention, disk errors, a host
suspend, an old vote log that only a relay exposes, and repeats beyond the duplicate window. Those have their own tests.

## Design

| Choice | Reason |
|---|---|
| Plain HTTP requests, not `client.Client` | Its retries would hide refusals, which are evidence. Only its types and signer are used. |
| Record first, check afterwards | A check is a pure function of the record, so a test can plant a fault in it. |
| Half of the bulk requests are sent once, without a wait | A client that repeats would repair a transfer that the node had lost. |
| 16 accounts per member, half of them small | Accounts run empty, so outcomes depend on the order. |
| Stalls and lost disks come from the schedule | A node's own status cannot be the evidence against it. Outside faults only add outages. |

## Can it fail?

The unit test plants 57 faults in a correct record, at least one per verdict. A temporary build with three defects in
the node was also caught within 15 s of load on 7 nodes:

| Defect | Violations |
|---|---|
| No reversal events | `tentative`: 9,753 |
| The tentative balance given as final | `balances`: 235 |
| No duplicate check, which also crashed three nodes | `exactly-once`: 36; `errors`: 3; `acknowledged`: 3,171; `recovery`: 7 |

When expiry markers were added, the check was only made to tolerate them. It could not have found the defect that they fix:
every repeat of an expired transfer kept its explicit expiry, and none came more than seconds after the first answer. A new
client repeats 50 terminal transfers per second without `expires_at`, at once and at a random time before the end of the load.
It also shifts the other clients' random streams, so a seed gives other traffic than in the first runs below. With the
node's marker look-up removed, 36 s of load with one wipe gave 30 violations of `expiry`.

## Runs

Each had 125 to 151 s of load, on 16 shared cores of one machine with a load average of 60 to 140. A kill was SIGKILL, so
no unsynced write was lost. The fixed schedule has liars, a pause, the kill of a third and of all, a wipe, an old disk, an
isolated region and a split of 38 s. A random one draws kills, pauses, partitions and, unless a full third lies, wipes
and old disks. Each lasts 0.5 to 14 s, with 0.5 to 6 s between them.

| Nodes | Seed | Schedule | Liars | Bulk rate | Other conditions | Entries |
|---|---|---|---|---|---|---|
| 7 | 1 | Fixed | 1 | 3,000/s | | 322,494 |
| 16 | 1 | Fixed | 2 | 2,000/s | | 226,038 |
| 50 | 1 | Fixed | 8 | 500/s | Five `host` processes on loopback, with TLS and no delay | 67,659 |
| 7 | 2 | Random | 0 | 2,000/s | | 213,314 |
| 7 | 3 | Random | 2 | 2,000/s | | 169,915 |
| 7 | 4 | Random | 0 | 2,000/s | Merge depth 20 s | 235,133 |
| 16 | 5 | Random | 5 | 2,000/s | | 218,152 |
| 16 | 6 | Random | 2 | 2,000/s | `harsh`; merge depth 20 s; two starts from a snapshot | 208,001 |
| 7 | 7 | Random | 1 | 2,000/s | Merge depth 20 s; one start from a snapshot | 248,330 |

None of the 4.5 million answers violated a promise. One wrong guess: that a cursor would skip expiry events after a wipe,
because their numbers would restart. They derive from the slot, so they keep increasing.

### With expiry markers

These ran on 4 shared cores at 1,000/s in bulk, on bd7afb2 with the extended check. No promise was violated.

| Nodes | Seed | Load | Faults | Answers | Entries |
|---|---|---|---|---|---|
| 10, as five `host` processes | 3 | 155 s | A liar, a wipe, an old disk, a split of 43 s that ends with the kill of all; merge depth 30 s | 381,949 | 135,849 |
| 7 | 8 | 410 s | A liar, a split of 340 s, which exceeds the default lifetime, with restarts during and after it, then a wipe | 1,498,995 | 92,825 |
| 7 | 9 | 187 s | Random, with six wipes and an old disk; merge depth 20 s | 398,016 | 187,004 |
| 7 | 10 | 185 s | Random, with four wipes and four old disks; merge depth 20 s | 388,292 | 190,787 |

### The release, on separate machines

Commit 53a4b1c, 50 nodes that all sign and produce, on 15 virtual machines of 4 cores, and a driver on another. The network had
the round trips of `wan`, and 1% loss between five of the ten pairs of regions. Each run had 100,000 accounts and 250 s of load
at 4,000/s in bulk, and was made once. Power losses dropped unsynced writes. They and the partitions were applied from outside; the
power losses and the long splits were also in the schedule, up to 5 s later, so that `stall` and `freshness` knew of them.

| | Seed 11 | Seed 12 |
|---|---|---|
| Liars (`mixed`) | 12 from 45 s | 10 from 3 s |
| Power loss of 16 nodes | 19 to 37 s | 67 to 86 s, including one just after its start from a snapshot |
| Pause | 3 nodes for 10 s | 5 nodes for 12 s |
| Wiped disks | 2, which replayed | 3, which started from a snapshot (merge depth 30 s); three liars sent false chunks |
| Old disks | 2, aged 200 s | 1 aged 33 s, 2 aged 188 s |
| Short network faults | One region cut off for 15 s | One region's outgoing packets lost for 12 s; 5% loss between two regions for 70 s |
| Split without a quorum | 20/30 for 47 s | 20/20/10 for 54 s |
| Power loss of all | 12 s, starting 19 s after the split ended | 13 s, starting during the split |
| Kills | 3 nodes for 7 s | 4 nodes for 8 s |
| Answers; entries | 1,790,325; 721,432 | 1,841,435; 727,456 |
| `expired` answers; repeats refused with `DT01` after a lost disk | 10,925; 50 | 10,716; 51 |
| Refused as `overloaded`; `stalled`; `syncing` | 389,911; 223,415; 84,386 | 382,495; 177,170; 101,759 |
| All nodes `ready` after power returned | 9 s | 6 s |
| Verdicts | All 16 exercised and held | All 16 exercised and held |

The refusals include the clients' repeats. The driver cannot see a remote node's exit, so the hosts' output was read: it reports
none, and no node logged an error.

**Open: catching up after a pause is sometimes slow.** Five of the eight paused nodes were `ready` within 2 s of resuming. The
others took 8, 19 and 27 s, the last with a split starting after 15 s, while a wiped node replayed everything in 5 s. They reported
`syncing` meanwhile, so it cost time and no answer. The logs do not show the cause. Requests to liars that stall them are a guess.

## Review of changed fault tests

| Change | As strict as before? |
|---|---|
| d181906: the lead-in's rate rises in steps | **No.** A step from no load to the full rate on new processes missed the limit ([cluster runs](../../measurements/cluster-runs.md)), and the workload was changed instead of the node. No scenario has that step now. Fault phases are unchanged at the default lead-in: the full rate starts at 12 s and the phase at 17 s. |
| 6af2138: the planted defect creates one minor unit | Yes. The defect is smaller, and the expected rule is the same. |
| ec9723a, 49ac28a: tests of the vote batcher | No: the case of one signer's conflicting votes was dropped. `TestDoubleVoteIsNotHeld` restores it, and passes. Citations are now held by design, and tested as such. |
| 8ace8e4: the wait for a window's end grows from 2 to 8 minutes | Yes. The window grew from 256 to 1,024 views, so the time per view is equal. The other expectations follow the protocol and stay exact; the adversary is stronger. |
| d6ae13f: a deadline of 2Δ instead of 1.5Δ | Yes. It is still an equality with the protocol's value. |
| 9f92cae, aa02f4c: the late branch has five liars and a paused signer | Yes, with the same seed and thresholds. The earlier six liars of 16 exceeded the trust assumption. |
| 21ed9bd: views split from the start of the attack | Yes. The onset is now measured. |
| ec9723a: `BenchmarkDissemination` runs 15 s, not 60 s, with 400 signers | A smaller sample for its p99. It is a measurement, not a fault test. |
| e8de19b: a wiped node's events may skip a range that answers 410 | **No.** The range was whatever the node claimed, at any time, so its stream could stay empty. Any node could also answer a repeat with 410 and an unchecked position. Now a 410 needs an earlier disk loss, a range must end within the ledger with which the node recovered, and each position is compared with the replay. Each rule has a planted defect, and two real joins from a snapshot pass. The start of a range is still the last event received. |
| d05a70d: a reinstated member must vote again | **No**, although the new expectation is right. The old step was the only test that a repeated vote enacts a proposal: with that rule removed, the governance and ledger tests passed. `TestRepeatedVoteCountsAgainAfterTheMembershipChanged` restores it. |
| a48aa99: a member with a lost vote log recovers, and then declares readiness | **No.** The recovery is tested more strictly, but the only test that `ready` is refused went with the old message. The command's refusal is tested again, with a stated signing problem. `TestSigningProblemNamesItsCause` covers that a ready node reports its pending recovery as that problem. |
| 103b04d: the committee change is planned with at least 8 nodes | Yes. The scenario needs two committees of 4, and its refusal of fewer nodes is now tested. |
| 1f008b6, 86f2a9b | Yes. They only add cases. |
| bede580: the promise check accepts expiry markers | **No.** Markers were exempt from "one entry per ID", and no check required one or limited its time or outcome. The new exemption for `DT01` had no planted fault and no request that reached it. The marker's ID came from the node's code. All of that is now checked, with the mask from the manual and 7 more planted faults. |
| bede580: `TestExpiryNeedsACheckpointAndSurvivesRestarts`, and the API, command and outbox tests of expiries | Yes. The ledger is still compared exactly, now with one marker per expired ID. The others finalize the marker first, which moves the expected slots by one. |
| c3f9ee4: a marker has no memo | Yes. Only an ID that the ledger holds as a marker is affected, and a memo on it is a violation. |
| b108ea5: an exact quorum replies after 2 s, not at once | **No**, although the new expectation is right: the node now waits for signers that may be connecting. No test limited that wait when they never connect. One does now, and passes. |
| c8de8c5: the admission model passes finality lag and queueing delay | Yes. The earlier models, limits and durations are unchanged. It adds stalls of 8 s that must not be refused, one of 12 s that must, and saturation. The model supplies the saturation signal itself, so only `overload` tests its measurement. |
| 5967050, aa428a1, 8da7b81, 80a0034, b4a7de5, b874d94 | Yes. They only add cases. |
| 2496863: the effect of `late-branch` is summed over seeds 1 to 4 | Yes. The 12 s limit and the safety checks now apply to each of four seeds, seed 1 included, and an attack without an effect still fails. The old comparison was unsound: before the node changed, it failed for one of seeds 1 to 12 (a largest reorganization of 8 against 12). It would also fail on 53a4b1c, where seed 1 has 11 against 11 instead of 30 against 11, with the same latency. The sums there are 65 against 45. |
| 53a4b1c: throttling ends after `relaxationTime`, not `saturationHoldTime` | Yes. Both sides of the new boundary are tested, and the models' limits are unchanged. |
| 347cc9c, 443e47b, ccd011f | Yes. They add cases, and a benchmark's blocks become larger. |
| The other changes | Additions, renames, formatting and benchmark variants. |

## What the two checkers share

They share the cluster session (`labnet.OpenSession`) and the meaning of each fault action, which had been written twice: a new
action counted as an outage in both. One record for both was considered and not built. The benchmark keeps about 60 bytes per
request and no pointer, so that a run at 90,000 transfers/s fits the driver. The promise rules need every response with its node
and both of its times, tentative events, statements and receipts. A common record would either drop that evidence or that rate.

## Extension for release 0.2.0

The check of release 0.1.0 held in every run, and yet reviewers then found wrong `expired` responses, transfers that stayed
pending after a revocation, and lost history. Its clients never reached those states: no schedule restored a backup or changed a
key, no client repeated an attempt that had expired at another member's node, and nobody read a wiped node's history from the start.

| Verdict | Added promise | Source |
|---|---|---|
| `attempts` | An ID that was reported `expired` is paid only by an explicit attempt that a node accepted. No node responds `expired` once every checkpoint that it may call current has the payment. | Design, submission |
| `expiry` | Every expiry has a marker. Client-signed attempts were exempt. | Submission |
| `acknowledged` | It also holds across a revocation and replacement of the payment key. A key change that is refused as overloaded ends the run with an error. | Submission |
| `decisions` | Exactly the first decision applies, with the transfer's accounts and amount. A timeout is neither early nor, without a stall, late. The list of reservations is complete. | Ledger |
| `returns` | Only a paid transfer is returned or recalled, the returns never exceed it, and `returned_amount` is their total. | Ledger |
| `conservation` | The balances and reserved amounts that the nodes report after the load sum to the opening balances. | Ledger |
| `history` | A node that lost a disk serves every event and memo of its member from position 0, and its statements. No other node responds with 410. | Snapshots |
| `cursors` | A cursor beyond the ledger or of another ledger is refused, and `latest` starts with an ID and data. | API |
| `freshness` | It now applies after every start, not only after a downtime of 8 s. | Guarantees |
| `errors` | `key_not_authorized`, `version_not_active` and `not_final` each need a cause in the record. | API |

Decisions, returns, recalls and policies are recorded like transfers, so every older verdict covers them too. A separate record for
them would have been less work, and would have left out `acknowledged` and `exactly-once`.

Promised and still not covered here: latency, exchanges, issuance, payment files, tokens, listings, quotas, the order of a bulk
request's rows, the Go client's verification of failover nodes, retention, disk errors, membership changes, and repeats beyond the
duplicate window. Secondary nodes need a genesis of version 2, so no run has both them and the activation.

### What it found

`mixed-faults` and `mixed-faults-activation` ran with 7 members, 300 transfers/s in bulk and seed 1, on 32 shared cores with a load
average of up to 245. Each run had 185 s of load, about 280,000 responses and 95,000 entries.

| Finding | Violations per run | Resolution |
|---|---|---|
| A client-signed transfer that was pending at another member's node when its key was revoked stayed pending. The debtor's node refused the forwarded batch, so it never got a marker. | 9 to 19 | Fixed, see below. |
| A look-up reported the earlier `rejected` while its retry was pending and could still pay. The API read the store before the outbox. | 1, seen in the responses of the previous finding | Fixed. `acknowledged` now has a rule and a client for it. |
| Before markers canceled attempts, members with a secondary node had `expired` IDs paid, and lacked expiry events. | 103; 999 | Gone with that rule of version 2. The run shows that the check detects both. |
| A node that is no party responds with a conflict to a retry that the debtor's node also signed. The response to a revoked key has no memo. | 181 to 430; 20 to 28 | Both are documented. The check accepts only those cases. |
| `history` failed whenever settling had used up the deadline. | 4 to 6 | A fault of the check: it now reads while it makes progress. |
| A ledger seemed to shrink without a lost disk. | 1 | A fault of the lab: a restore took 13 s, which delayed another node's wipe by 4 s. Raising `faultDelay` would have weakened every rule, so each node now follows the schedule on its own. |

| Option for a batch under a retired key | |
|---|---|
| The other node reports `expired` without a marker | A plain repeat at the debtor's node would then pay. |
| The debtor's node adopts any batch of a former key | A stolen key could fill its outbox and use its quota forever. |
| It adopts 256 attempts at a time, while a batch from that key's epoch can still be forwarded | Chosen. For about 70 minutes, a member that holds the stolen key can cause markers and expiry events for unused IDs. It moves no money. |

After the fixes, all 22 verdicts were exercised and held in both scenarios, with the same seed. An earlier run as a campaign on two
`host` processes, with 10 members, one of them Byzantine, and seed 2, had only the documented conflicts.

With seed 3, the activation held, and `mixed-faults` had one violation of `tentative`: the event of a retry, 0.7 s after its rejection was
final elsewhere. The rule allowed one tentative event per ID, but a node that lags can hold both entries as tentative. It now allows an event
that names the earlier one. That cause is inferred, because the record was gone; the message now lists the contradicted events.
The same seed then held.

### The cost of acceptance

The scenario `acceptance` has the hot accounts require acceptance, which is half of the traffic; a policy for each of 10 million accounts
would outlast the run. So it reports the p99 of those transfers alone. Each row is one run of 7 nodes on one loaded machine, on `wan`.

| Rate, load | p99 with acceptance | Over the limit of `steady` | Over the run's other transfers |
|---|---|---|---|
| 1,000/s, 45 s | 1.95 s | 1.62 | 1.82 |
| 2,000/s, 60 s, on a later build | 1.59 s | 1.32 | 1.88 |

### Review of the fault tests changed since release 0.1.0

Every test function of the release was compared by name with its successor, which found changes that their authors had not listed.

| Change | As strict as before? |
|---|---|
| The simulator's `mustExtend`: in version 2, only the signers of a finalization must extend it | **No.** The exemption is right, since a signer without the lock may vote for another branch. But it also freed signers that were locked and not in the certificate, and nothing checked the conclusion, that every later notarization extends the checkpoint. Both are checked now, and pass. |
| `TestTieBreakWindowsFollowFastSplitViews` sets `BypassesVoteLimits` | Yes: the release's simulator had no signature allowance either. It now also runs with the allowance, which a real node has. |
| `TestSignedBatchesFailOverAndPayOnce` | **No.** Balances no longer fail over, by design. But the altered signature went to a client without failover nodes, so the test no longer showed that the own node's permanent error is returned. Restored. |
| `TestRandomFaultsKeepPromises` and two others run 4 to 40 seeds, and eight simulations need the full tier | Only in CI, which runs the former 12 to 300 seeds and all of them. A plain `go test` is weaker. |
| `TestByzantineSignerIsReplaced` has one honest attester | Yes. The Byzantine signer gets a larger share of the chunks, and the assertions are equal. |
| `TestNodeStartsFromASnapshotUnderLoadBesideAByzantinePeer` waits until the peers have pruned the gap | Yes. A gap that can be filled no longer lasts, and the assertions on the remaining one are equal. |
| `TestAdmittedMemberStartsFromASnapshotOfALaterEpoch`, `TestCorruptFileStopsTheNodeAndItsRecoveryStepWorks`, `TestCorruptionIsNeverServed` | Stricter: a whole statement instead of a 410, a rebuilt index instead of an exit, and one exemption fewer. |
| `TestLogIsTruncatedOnlyBehindPendingOperations` stops cleanly instead of losing power | Yes. A power loss could undo the wrong deletion that it looks for. It also restarts once more. |
| `TestSlotClockConvergesWithinItsBoundAndNeverRunsBackward` was deleted with its clock; `TestSampleFilterIgnoresQueueingAndFollowsRouteChanges` has another offset | The bound that it tested no longer exists. The new clock has its own tests of steps and wrong starts. |
| The broadcast tests lost the tree mode, and an unknown epoch is deferred instead of dropped | Yes for the mode that remains. |
| `TestLargeBatchEndsTheDeferral` | Yes. It is a row of `TestSyncIsDeferredUntilShortlyBeforeTheSendDeadline`. |
| `TestMarkerWaitsForAuthority`, `TestPauseIsDetectedByEitherClock`, `TestRestoreKeepsNoVoteLogAndNoPartialResult`, `TestMembersFollowTheGovernanceManual`, and the finality, catch-up and backup tests | Yes. They have renames, fixtures or more steps. |
| The promise check's rules for `retry_of` | **No** in one respect: a 404 was compared with an ID's last entry, which hid one that denied its first. It is compared with the first again. |
| The tests of payment files and statement periods | They are no fault tests, and follow changed behavior. They were not reviewed. |

### The longer stall of `late-branch`

1240dd3 is at least as strict as before. The 6 s limit, the minimum reorganization and the seed are unchanged, finality stalls 0.6 s
longer, and the simulator's test now covers both versions. These are seeds 1 to 4 of that test, which requires 163 to 169 entries:

| Version | Reordered entries, before | After | p99, before | After |
|---|---|---|---|---|
| 1 | 209 to 237 | 219 to 263 | 3.8 to 4.1 s | 4.5 to 4.7 s |
| 2 | 96 to 154 | 208 to 244 | 3.0 to 3.2 s | 3.9 to 4.1 s |

The longer stall does make the minimum easier to reach, but that is a requirement on the attack and not on the node.

## Fifty members

`mixed-faults-activation` with 50 members on 15 machines gave no verdict: the vote timed out, and every voter on two hosts refused
connections. The first guesses were that finality stops at the activation, or that the votes do not scale. On loopback, the same schedule
failed earlier: a wiped node was still syncing 16 s after its restart, and correctly refused its scheduled backup. After a failed fault, a
host stopped all of its nodes. Six such signers, five Byzantine and six recovering ones exceed a third. The hosts' logs were lost, so
that this stalled the cluster is inferred; both hosts had a wiped node.

A later backup would only have moved the race. It is now retried until the node's next fault, and no failed fault or governance action ends a run.

Each run had seed 1, 300 transfers/s in bulk and emulated `wan` delays, on 8 shared cores.

| Scenario | Members, nodes | Cluster | Result |
|---|---|---|---|
| `mixed-faults-activation` | 50, 50 | Local | All held. The activation took 4.6 s. |
| `mixed-faults` | 50, 65 | Five hosts on loopback, TLS, `--drain 10s` | No valid verdict, at a load average of 120. A revocation took 44 s, one rotation timed out, and the run ended before the ledger was read. |
| `mixed-faults` | 30, 39 | The same with `--drain 90s` | All held. |
| `mixed-faults` | 50, 65 | Local | Failed, at a load average of about 100. A revocation took 45 s and a rotation timed out. `acknowledged` had 12 violations, and `exactly-once` one. |

The last run's record was gone, so its causes are inferred from its output, the schedule and the code.

| Observation | Diagnosis | Resolution |
|---|---|---|
| The revocation took 45 s | That is the time until the last of ten members' own nodes reported it. It began at 95 s. Five of those nodes were restored from a backup at 99 s, and no quorum existed from 119 to 135 s. Another node refused one of the revoked keys by 110 s. | None. |
| The rotation timed out | Actions run in sequence, so it began at 140 s instead of 107 s. Five of its nodes got an old disk 1 s later, all nodes were killed at 152 s, and the end of the load canceled it. | None. The run still fails. |
| 12 transfers stayed pending | The ledger had 28 of 30 key changes, and the five printed transfers belong to two members. A debtor with a revoked key writes no marker, and the other node's ten minutes had not passed. Both are documented. | `acknowledged` is unchanged, since such a run has failed anyway. |
| A repeat of a final transfer got 503 | The restored secondary had learned of later epochs, and serves no entry until it reaches them. The refusal is retryable and deliberate, but only the manual of snapshots stated it. | `exactly-once` accepts that one refusal, so it is weaker. The manual of the API now states it. |

The test of the third row found a defect in the node. An attempt whose marker lacked authority was checked again only at a new epoch. If the node
was not current when the rotation began that epoch, the check had no effect, and the attempt stayed pending until another epoch or a
restart. Each check now clears that deadline. The run's output does not show whether it also had this defect.

Version 2 would let a node with a revoked payment key sign markers with its identity key, which would end the wait. That was not built: the router has one
signer, and would have to keep markers and held payments in separate batches.

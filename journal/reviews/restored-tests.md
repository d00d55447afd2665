# Review of the restored tests

An audit of release 0.4.0 listed 23 tests and checks that had become weaker. A reviewer (a model) that made none of the later changes compared each with the audit's requirement, at commit 9e9a0ff5.
**13 were restored, 6 partly, and 4 not;** [the second restoration](#the-second-restoration) has the later state of those ten, and [the second review](#the-second-review) that of all. Each fault was planted in a temporary copy of one file. Every test that caught one passes without it. Each ran once, at a load average above 100 on 32 cores.

| Row | Test or check | Verdict | Planted fault, or what is missing |
|---|---|---|---|
| 1 | Three tests of packet loss | Partly | Only the crash runs on TCP. The first test's two attacks still fail there on version 5: settled p99 9.7 and 9.1 s, limit 9 s. |
| 2 | Retired keys | Restored | Offers verified with the genesis keys: caught, but only by the new `TestOffersOfRetiredKeysAreNotCounted`. The two original tests pass with it. |
| 3 | Fixtures pinned to version 1 | Restored | The state store writes no record image: caught, and missed with the old fixture. |
| 4 | Outbox behind the store | Restored | No wait for the outbox's time, and an indexed expiry listed first: both caught. A search without its last removal of duplicates: **missed**. |
| 5 | Packet tests of `bench` | Restored | A quarter of the transfers refused: caught. |
| 6 | HAProxy with TLS | Restored | `inter` of 400 ms, and `verify none`: both caught. |
| 7 | Readiness hold | Restored | A late checkpoint ends the primary's hold: caught by the detector's scenario. |
| 8 | `blocked-udp-with-loss` | Partly | The loss is 1% again. No packet test has CUBIC and a crashed third. `large-attack-fills-slow-links` keeps 150 Mbit/s; at 250, none of its 6 seeds shows the bug. |
| 9 | Favorable seeds | Partly | The false overload has an expected-failure test, and withheld blocks run on TCP, but with three seeds. Of 24 seeds on datagrams, all pass on version 4; seed 15 settles at 4.07 s on version 5, limit 4 s. |
| 10 | CI on a real disk | Restored | Read only; no fault planted. |
| 11 | Copied token directories | Restored | No directory ID written at the first start: caught. |
| 12 | Restored signers' status | Restored | The search hides the ended epoch: caught by `TestSearchForASnapshotHidesNoEndedEpoch`. The original test still waits 2 minutes. |
| 13 | Promise check: 410 | Restored | Activation ignored: caught. |
| 14 | Promise check: 429 | Partly | The evidence is a wait of 2 s or a second 429, not a metric or a CPU fault, so a node that wrongly refuses all requests is still exempt. Removing either condition: caught. |
| 15 | Promise check: `DS02`, timeouts | Restored | Any token's fence accepted: caught. Version 4's tolerance on the whole ledger: **missed**, and caught since this review extended the test's ledger. |
| 16 | Warning of a gap | Not | Still required on version 3 only. |
| 17 | Race tier | Partly | Three of four have a quick case. A summary that excludes no key: caught. The test of two open gaps (15 s) has none, and the archive keeps `GOMAXPROCS(1)`. |
| 18 | `bench --plain-link-mbit` | Not | Slow links still get the smallest shares. |
| 19 | Relays, and the large file | Partly | 45 signers have a bound of 75%. The file test is unchanged. |
| 20 | Combined attacks | Not | Any of several seeds still suffices. |
| 21 | `requireHandoff` | Not | Unchanged, with `IgnoresStalls`. |
| 22 | OpenAPI contract | Restored | Empty and large bodies skipped: caught. |
| 23 | `FuzzEventDecodersAgree` | Restored | `decodeEvent` drops an error: caught. |

## Other edits since release 0.4.0

- `.ci/run`, `packet_loss_test.go` and `haproxy_test.go` lost no assertion. The fault tests and the scripts of known issues only moved to their own stages.
- `TestReadmeNamesEachReproducer` accepts a name that the README lists twice, which it refused before. It does not notice a script that the README omits, and such a script never runs.
- The promise check now accepts an expiry without a tentative event if its position precedes every announced one. A planted fault covers the other order.
- **Weaker (66aafe23):** `TestSubscribersOn20MbitKeepTheLatency` pools three seeds on version 5. Its original seed alone has a p99 of 1.22 s there, and the limit is 1.2 s. Version 5 is not slower: seeds 1 to 6 take 1.00 to 1.14 s on version 4 and 1.01 to 1.22 s on version 5, with means of 1.07 and 1.08 s. `TestRegionWithSilentRelaysStillVotes` may try ten seeds for a fallback instead of three.

## Not run

`.ci/run`, the race detector, any test on a real disk, and the tests of rows 16 and 18 to 21. Rows 1, 8 and 9 were measured without a planted fault.
Row 3 had none in the snapshot package, row 5 ran one of its packet tests, and row 17 had a fault for one of its three quick cases.

## The second restoration

A model then restored the remaining rows and the tests that had become weaker since. It planted the faults itself. The second review covers the first table; of the second, it covers only [the edits of the promise check and of CI](edits-before-the-last-release.md).

| Row | Now | Planted fault |
|---|---|---|
| 1 | The attack without loss runs on TCP. Each of the three tests has an expected failure on TCP with its seeds and limits, `TestAttacksOnTCPStillMissTheirLimits`: a settled p99 of 9.1 s, and 15.4 and 12.1 s. It ends at the first violation. | None; the bug is open. |
| 8 | Partly. `TestCrashedThirdOnCubicStillCausesRefusals` runs real packets; with datagrams the same load has no refusal, and at most 2.5 s. `large-attack-fills-slow-links` keeps 150 Mbit/s. | None; the bug is open. |
| 9 | Seed 14 is in the regular test, and seed 15 is the expected failure [`withheld-blocks-do-not-settle`](../bugs/withheld-blocks-do-not-settle.md). | None |
| 14 | Partly. The refusing node must also have acknowledged a submission within 5 s. The record still has no metric. | A node that serves nothing: caught. |
| 16 | Version 4 requires the warning, while the signers' archives are hidden and the debtor is down. | No warning on version 4: caught. |
| 17 | The test of two open gaps runs in the quick tier, on every 32nd slot. `TestEntriesStayReadableWhileTheyMoveToTheArchive` runs on four threads. | A relative balance served as absolute, and a cache without its lock: both caught. |
| 18 | In the simulator, subscribers on 20 Mbit/s keep 1.2 s at 302 transfers/s, with the seeds of the test at 160. `bench` still gives slow links the smallest shares. | Half of all memos sent to each subscriber, in the simulator's model of sizes: caught. |
| 19 | With the default genesis the file misses its limits: the expected failure [`large-file-starts-at-base-limit`](../bugs/large-file-starts-at-base-limit.md). | None; the bug is open. |
| 20 | A pause forces overdue finality, and seed 1 must show the evasion. `periodic-late-branch` must take effect in seed 1, over 70 s. Both also did in the two and three other seeds that were tried. A revelation may still take three seeds, which release 0.3.0 allowed only on version 3. | No evasion: caught. |
| 21 | The default configuration, and the refusal within 3 s. The set-up is repeated if a slow machine misses the 0.7 s before the secondary refuses. | A replaced node ignores its accepted handoff: caught. |

| Weaker since | Now | Planted fault |
|---|---|---|
| The simulator's tests without a version left version 4. | CI runs them again on it, on idle CPU time. All pass. | None |
| Ten seeds for a fallback of the relays | Three fixed ones: 0 to 2, and 3 to 5 on version 5, where 0 to 2 need no fallback. | No fallback: caught on each version. |
| Five of the flood's 40 seeds | All 40 run, and one [exceeds 12 s](../bugs/equivocation-flood-exceeds-limit.md). | None; the bug is open. |
| The promise check accepted an expiry with or without a tentative event. | None may have one, as the API states, unless the nodes start as an earlier release. | An announced expiry: caught. |
| An activation exempted earlier markers and timeouts. | The rules of version 3 apply up to the activation. | A missing marker and a late timeout before it: both caught. |
| The README's test | It refuses a repeated name, and a script that neither the README nor `manual-scripts.txt` lists. | Both caught |
| The recorded check exempted every acceptance from `fence-ends-only-revoked-tokens`. | Only a cutoff on version 5 is exempt. A run from version 4 to 5 holds, with 8 such rejections. | `DS02` without a revoked token, on versions 4 and 5: caught, and missed before. |
| `empty-blocks-prevent-growth` had no test. | [It has one](../bugs/empty-blocks-prevent-growth.md). | The smallest block sets the growth: caught. |

`TestSubscribersOn20MbitKeepTheLatency` still pools three seeds on version 5.

## The second review

Another reviewer (a model), which had made none of these changes, compared all 23 rows with the audit at commit 144c8ea8, and planted at least one fault for each.
Each fault ran once, in a temporary copy, at a load average of up to 60 on 32 cores. The unchanged tests were not rerun without it; each failure's message matched its fault.
**Four rows missed a fault that a new test or case now catches: 1, 4, 9 and 14.** Rows 1, 8, 12, 14 and 17 to 21 remain weaker than their earliest form, as the last column says.

| Row | Planted fault | Result | Still weaker |
|---|---|---|---|
| 1 | No timeouts for slow blocks. No demotions. No datagrams. | The crash on TCP catches the first. All three tests **missed** the second, and the expected failure accepts any latency above its limits. The new `TestAttacksBesideAFaultyThirdOnTCPSettleInMostRuns` catches it. The two tests on more nodes catch the third. | Attacks with loss on TCP, an open bug. The new test bounds only a median on 10 nodes; 4 of its 18 runs exceed 12 s, one with 19.8 s on version 4. The other two tests have no bound there. |
| 2 | No check of an offer's signature. One confirmation fewer. The last epoch ignored. | Caught by `TestOffersOfRetiredKeysAreNotCounted`, `TestJoinWaitsWhileOnlyRetiredKeysRespond` and `TestRetiredKeysCannotAttestASnapshot`, in this order. | |
| 3 | From version 4 on: no check of a chunk's hash, and no gap after a snapshot. | Both caught in the quick tier. | |
| 4 | No wait for the outbox's time. A search without its removal of duplicates. | The first caught. The second **missed**, as in the first review; the new `TestSearchListsEachTransferOnceIfItBecomesFinalDuringTheRequest` catches it. | |
| 5 | Refusals for 150 ms of each second | Caught by all three tests. | |
| 6 | `inter` of 400 ms with TLS. `verify none`. | Both caught. | |
| 7 | A late checkpoint ends the hold. A hold of 5 s. | Caught by the detector's scenario, and by `TestSlowOwnLinkDoesNotEndTheHoldAfterALag`. | |
| 8 | Datagrams despite blocked UDP, in the simulator and on real packets | Both expected failures report that the bug is gone, so each depends on TCP. | `large-attack-fills-slow-links` keeps 150 Mbit/s. `lossy-near-producer-delays-bulk` has no test. |
| 9 | No demotions. `peakLoadFactor` of 3, 3.5 and 4 instead of 4.5. | The first two caught. Seed 0 **missed** 3.5 and 4. The seeds 65, 67 and 69 pass again, and catch both in the new `TestSaturatedThirdCausesNoRefusalInTheSeedsThatFailedInRelease040`. Seed 0 also passes if every node reports 200 ms more queue delay. | |
| 10 | The fsync of a directory fails on the disk only. | Caught by all three packages of the stage; the first two pass in memory. | Only one test each of `statestore` and `outboxservice` failed, since most use a file system in memory. |
| 11 | No directory ID at the first start | Caught. | |
| 12 | The search hides the ended epoch. | Caught by `TestSearchForASnapshotHidesNoEndedEpoch`. | The original test still waits 2 minutes. |
| 13 | The exemption includes the activation's position. | Caught. | |
| 14 | The acknowledgment may be at another node, any response, or at any later time. | Two caught. The third **missed**; the new case "served later" catches it. | No metric. A node that serves other requests, and wrongly refuses a bulk repeat after 2 s, is exempt. |
| 15 | `DS02` without a request of the fenced token. Version 4's tolerance on version 3. | Both caught. | |
| 16 | No warning on version 4 | Caught. | |
| 17 | A balance derived across a gap. A torn tail refused. No cache of absent keys. The archive's cache without its lock. | Each of the four quick cases catches its fault, and the race detector the last. | The other tests of the archive keep one thread. |
| 18 | Subscribers get 3 and 10 times their memos, in the simulator's model of sizes. | 3 times keeps the limit. 10 times is caught, and only by the test at the documented maximum. | It is simulated, and pools three seeds on version 5. `bench` is unchanged. |
| 19 | A third of the views bypass the relays. A router gets an eighth of a block. | Caught at 45 and 75 signers, and by both tests of the file. | The file's limits at the default genesis, an open bug. |
| 20 | No evasion. No private branch in `periodic-late-branch`. | Both caught on each version. | A revelation may take three seeds. |
| 21 | The primary drops a handoff. The excluded node never refuses. | Both caught by all three tests. | The refusal has 3 s, and was immediate at first. |

# The promises with citations, subscribers, the archive and the capacity together

Each of those changes had been tested alone. These runs of real processes include members without a role, at 200 to 400 transfers/s.
The machine's load average was 55 to 220 on 32 cores, so their latencies say little. Each ran once.

| Scenario | Nodes, signers | Result |
|---|---|---|
| `mixed-faults`, seed 1 | 16, 7 | No violation |
| `mixed-faults-activation`, seed 2 | 14, 7 | One violation: [a transfer after a reported revocation](#the-outbox-was-one-commit-behind) |
| The same after the fix | 30, 13 | Two violated verdicts, which are [mistakes of the checker](#what-the-checker-misjudges) |
| `mixed-faults`, seed 3, with snapshots, `share` and a retention of 60 s | 18, 10 | `history` has 1,106 violations. The five printed ones are 410s of nodes that prune, which the checker expects only after a lost disk. The other verdicts held. |
| The same without a retention period | 18, 10 | No violation |
| `mixed-faults-activation`, seed 2, with snapshots and `share`, after the fix | 14, 7 | No violation |
| `mixed-faults`, seed 1 | 65, 13 | No violation |
| `upgrade` from 0.3.0; `key-rotation`; `power-loss` | 12, 7; 12, 7; 14, 7 | No violation, and no missed limit |
| `member-failover` | 10, 4 | No violation. The slowest payment took 5.4 s and the slowest credit 5.6 s, where the limit is 5 s. |
| `committee-change` | 16, 7 | Not checked. Two of the seven new signers were cut off, so the node rightly refused the proposal. |
| `committee-change` | 20, 10 | No violation. It missed its limits in the lead-in, and by the refusals of [nodes that gain a role](../decisions/network/subscribers.md#a-new-role-replaces-the-replica) or return from the partition. |

## The outbox was one commit behind

The store commits, the API reports that checkpoint, and the outbox applies it afterwards. A secondary node that had reported the revocation of its payment key
acknowledged a transfer 41 ms after entering that epoch, and later cancelled it. Nothing paid, but the ID was consumed. Likewise, a transfer after a reported new key could get 403.

A submission now waits until the outbox has applied the store's epoch, and gets 503 after 2 s (`TestSubmissionIsCheckedAgainstAKeyChangeThatOnlyTheStoreHasApplied`).
We first guessed that client-signed batches had the same race. Their test passed without the fix, because they are checked against the store.

## What the checker misjudges

Both cases need a revocation and a new key within seconds of each other. Each correction accepts more histories, so it waited for [the next check](promise-check-of-release-0-4-0.md#the-key-changes).

| Verdict | History | Correction |
|---|---|---|
| `tokens` | Another member's node acknowledged a client's batch before the revocation. After the new key, the client submitted the same transfers to its own node, with another expiry, and those attempts paid. | `checkCutoffs` should compare attempts and not IDs: allow an entry with another expiry if a submission after the revocation explains it. |
| `exactly-once` | Another member's node accepted a batch. The revocation came during `wait=final`, so the only response was 409 `outdated_signature`. The ID then got an expiry, presumably from a node of the debtor. | That 409 should count as a possible acceptance, for an `expired` entry only. |

## Review of the changed fault tests

**Every simulator test had moved from TCP to datagrams.** Commit c0e9103e replaced `UsesDatagrams` by `IsTCPOnly`, which no test set. With TCP restored, and the same seeds and limits:

| Test | On TCP |
|---|---|
| `TestAttacksUnderPacketLossKeepThePromisedLatencyAtEverySize` | 12 of 32 runs fail: 8 with a p99 of 12.0 to 17.4 s, and 4 with 84 to 362 refusals |
| `TestPacketLossBesideAFaultyThirdKeepsThePromisedLatency` | All 6 cases fail: one p99 of 13.4 s beside a crashed third, and settled ones of 9.3 to 10.5 s, where the limit is 9 s |
| `TestAttacksOnManyProducersKeepThePromisedLatencyFromTheirOnset` | At least 4 of 18 runs fail, with 12.3 to 17.9 s. The test was stopped before its end. |
| `TestByzantineRegionAmongFewProducersKeepsThePromisedLatency` | Passes, and now runs on both transports |
| `TestBlocksThatOneRegionLacksKeepThePromisedLatency` | Passed on ac8732d9. After 0b067e10, the settled p99 was 4.8 and 5.6 s, where the limit is 4 s. |
| Those of the citation attacks, false lag notices, the late branch and the end of the coordination | Pass |

Acknowledged citations are thus slower than the earlier modes where UDP is blocked and packets are lost. The other simulator tests were not run on TCP.

| p99.9 in seconds: 12 seeds, `harsh`, 1% loss, 20 s | Datagrams | TCP |
|---|---|---|
| `boundary-echoed`, 25 nodes | 4.7 to 7.9 | 12.1 to 26.3 |
| `false-region-voting-large`, 20 nodes | 4.0 to 6.9 | 9.8 to 16.3 |

The known issue `byzantine-region-voids-reports` named a mechanism that is gone, so what remains of it is part of `attack-onset-with-loss`.

**`TestBlocksThatOneRegionLacksKeepThePromisedLatency` had failed since d3a6bb37.** The blocks' growth in one step also let the attackers' blocks grow. On version 4, the settled p99
exceeded 4 s in 15 of 24 seeds, against 6 before. Full blocks as its condition left 7 to 9, and failed the test too. The repair delay of 0b067e10 gave 12.1 s in one seed.
Even before those commits, the test's three seeds were favorable: others reached 8.0 s.

| Other change | Verdict |
|---|---|
| `faulttest/history_test.go` on version 3 only | **Looser, and restored** on version 4, except for the warning. That failed in one of two runs, in which the node was ready without it. |
| `TestPlainMemberPullsWhatIsNotForwarded` | One limit rose from 3 s to 4 s, and one fell to 2 s. The product's timer of 3.6 s is unchanged, and the old filter let certificates through, so the old test was wrong. |
| The late branch lasts 0.4 s longer | The same assertions against a longer attack. The reorganization's minimum shows that it takes effect. |
| The evasive attacks | `hasMixedDelivery` still requires both timely and late blocks. They estimate their demotion, and no test asserts that one lapses. |
| The attacks by false reports | Nodes ignore reports, so only their other tactics have an effect. |
| `TestCoordinationEndsAfterAPause` | Stricter: 10 s instead of 30 s |
| `TestShorterRetentionRecoversANodeWithAFullDisk` | Narrower: it needs a member on `share` that is no keeper, since no retention period frees a keeper's disk. |
| The tests of quotas and the peak rate | The same assertions at the new rates. `bench` now keeps the default quota weight, which is stricter. |

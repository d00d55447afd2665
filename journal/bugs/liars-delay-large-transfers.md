# A lying third exceeds 12 s at the full load of large transfers (partly fixed)

**Found by** an independent tester (a model), testing the conditions of the 12 s. It was seen only in the simulator, and not tried on real nodes.

**Symptom.** 22 signers that all produce, on `harsh` with 1% loss and 1 Gbit/s, at 7,900 transfers/s with memos of 1,800 bytes. Seven of them lie.
`submitters` took up to 15.0 s, and `boundary-listed` caused over 2,000 refusals. With memos of 200 bytes, neither happened.

**Why no test showed it.** The tests of attacks use a `Scenario`, which simulates 100 padded transfers per second, and most of them bound only the p99.

**Causes,** from traces of the slowest batches and of admission.

1. That load takes 0.29 of what blocks may use of 1 Gbit/s, and links count as tight from 0.25. A router then ignored that later blocks did not cite its batch's block, and waited 8 s until finality had passed it.
2. On tight links, and for any message above 256 KiB, a resend had one copy. A third of those went to another liar.
3. The attack's delay filled the admission window. A member kept 1.5 times its usual load, but that average needed 10 s to follow a step, and stood still during the attack.

**Fix.**

1. Only full links turn off the check of citations and the copies: a measured queue, reports of saturation, or a load share above 0.75.
2. Where a resend had one copy, it has as many as it has failures, up to four. A bypass counts as two. That needs a measured uplink, which shows when the copies fill it.
3. The usual load follows a rise within 2 s. An overload that honest blocks have not confirmed after 2 s limits nobody while the checkpoint is under 7 s old.

**Result.** Eight attacks with three seeds each, which the tuning also used:

| Build | Runs with refusals | Runs above 12 s | Slowest transfer |
|---|---|---|---|
| Before | 12 | 5 | 15.8 s |
| The first and third rules | 0 | 3 | 15.0 s |
| All three, with full links from a share of 0.5 | 0 | 1 | 12.2 s |

With the final share of 0.75, 1 of 20 runs of the four slowest attacks exceeded 12 s, with 12.3 s. With 5% loss, 2 of 8 did, with 12.2 and 12.6 s. None refused a transfer.

**What is left.** At the start of an attack with large blocks, finality alone can take 9 s. One or two resends then exceed the limit.

**What failed.** Each is 8 to 20 runs, in which differences below 0.5 s are noise.

- Two or four copies from the first failure on: no gain, because the duplicates enlarge the blocks.
- The regular block timeout on tight links: a mean of 10.0 instead of 10.5 s, but 3 of 20 runs above 12 s. On real packets the longer timeout prevents needless resends, which the simulator does not show.
- Never falling back to a demoted producer, or capping the timeout by the honest producers' delays: no gain.
- A [growth window](half-of-producers-down-collapses.md) of 12 s instead of 5 s beyond one rotation left 13.8 s and 2,100 refusals.

**Cost.** More duplicates after repeated failures. On real packets, ten healthy nodes at 2,000/s on 50 Mbit/s resent 0.6 of 53 MB before and 0.7 after, with a p99 below 2 s, in one run each. The third rule [delayed the refusals of a true overload](unconfirmed-overload-exceeds-limit.md), which is partly fixed.

**Tests.** `TestLiarsBesideAFullLoadOfLargeMemosCauseNoRefusal`, `TestUncitedBlockCausesAResendUnlessTheLinkIsFull`, `TestRepeatedFailuresGetCopiesUnlessTheLinkIsFull` and `TestUnconfirmedOverloadLimitsAStepOnlyAtFirstOrWhileFinalityLags`.
`TestLiarsBesideAFullLoadOfLargeMemosStillMissThePromise` expects the rest. None of its eight earlier seeds shows the bug any more, so it now has 5% loss.

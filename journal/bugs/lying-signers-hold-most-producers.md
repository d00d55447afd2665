# Bug: lying-signers-hold-most-producers

**Found by** an independent tester (a model), testing under stress. **Partly fixed:** see [what is left](#what-is-left).

**Symptom.** The fault bound counts signers, so with 100 signers and 50 producers, 33 liars can be two thirds of the producers. With 4 liars among 7 producers and 13 signers, transfers waited up to 51 s and were then refused.
The lab had never selected the liars that way. `simulate --attack-from-producers` now does.

**Cause.** Every defense took a median or a third of the producers for honest. The liars therefore set the threshold for a demotion, the link delay, Δ, the stride and the block limit, and could make routers refuse.

## The fix

`Epoch.GetMaxFaultyProducerCount` is the number of signers that can be faulty, up to two thirds of the producers. Where that is under half of them, the medians are unchanged.

| Rule | Now |
|---|---|
| Link delay, reported queue delay, quota notices, trimmed load | They need more producers than that count. A producer without a connection and without a recent block uses up the count, so crashes hide no overload. |
| Δ, stride, a router's block timeout | The median is capped by a value that the liars cannot raise. |
| Start of the counts of late blocks | It follows the network's Δ. Large blocks raised the Δ for blocks, so that finality lagged for 10 s without being overdue. |
| Demotion of a producer that has signed no finalization since its first late block, and for 3 s | One late block suffices, up to the whole count. Its blocks lose also while finality is overdue. |
| Demotion of a voter | Two late blocks, as before, and at most half as many as must be honest. |
| Citation | The past of the supported block is always citable. |
| Fetching | Absent signers are asked last. Each request that they ignored cost 3 s. |

## Measurements

The p99 of the worst 10 s, in seconds, simulated on `harsh` with 1% loss at 8,000 transfers/s. All liars are producers.

| Behavior | 22 signers, before; seed 1 | 100 signers, bounds alone; seed 1 | 100 signers, all rules; seed 2 |
|---|---|---|---|
| `two-majorities` | 23.5, refusals | 15.1 | 7.1 |
| `unreported-large` | 23.0, refusals | 14.5 | 8.9 |
| `submitters` | 13.3 | 7.7 | 7.3 |
| `boundary-listed` | 15.6 | 15.7 | 8.0 |
| `boundary-echoed` | | 18.1 | 8.3 |
| `echoed-threshold` | | | 9.1 |
| `timely-large` | | | 10.8 |
| `false-region-voting-large` | | | **17.2** |

"Bounds alone" are the first two rows of the rules, and the count as the demotion's threshold. Both columns for 100 signers include the cap on growth that was later removed.
Without it, `two-majorities` and `boundary-listed` are unchanged, `unreported-large` takes 9.8, and `timely-large` **13.8**.

With the lab's usual third, `boundary-listed` at 100 signers fell from 15.7 and 13.6 s to 5.2 and 4.1 s (seeds 88001 and 88002). That was `boundary-listed-at-100-signers`.

On real packets, the reproducer passed ten runs in a row, five with each behavior, with at most 3.8 s. Earlier builds exceeded 12 s in 4 of 15 runs, each at a load average above 130 on 32 cores and without a control.

## What failed

Means are over five attacks and four seeds at 34 signers, starting from 11.6 s.

- Counting late blocks at all times, but demoting only after overdue finality: 11.1. Demoting at any time gave 9.2, but changes healthy networks. One late block with the earlier start gave 8.0.
- Starting the coordination by the network's Δ: no gain beyond that, and it would coordinate in every overload.
- One late block for every producer. The liars drop the honest producers' shards, which got half of those demoted.
- A threshold relative to the worst honest producer, alone. One late honest block ended all 33 demotions at once.
- Citing no demoted block while finality is overdue, in every layout. Signers then agreed on a block that no producer would extend, and an existing test took 13.2 s.
- Demoting up to the whole count among the voters. Timely liars got every honest producer demoted, and `false-region-voting-large` took up to 44 s, against 17 s before any fix.
- Capping the block growth at what an honest producer supports. An independent tester (a model) showed that 17 of 50 producers, or 1 of 3, could then keep every block at the base limit with empty ones:
  42,041 transfers of 2 KB were refused, which release 0.4.0 accepts. The simulator hid that, because it scales transfers to the limit.
- Demoting after one late block before any finalization showed who votes, with a threshold relative to the best third of the producers. An independent tester (a model) showed that this demotes honest producers without any liar:
  20.8 s on 13 real nodes with 5% loss, against 5.9 s in release 0.4.0. **That regression is only partly fixed:** the first is changed, and the threshold is not.
  With both changed, its simulated cases took 9.4 and 6.7 s (5% loss on TCP; 12.7 and 16.7 before, 6.2 and 6.5 in 0.4.0), but `unmerged-batches` and `hidden-branch` took 12 to 14 s. The figures for 100 signers and for real packets precede this change.
- Counting the signers of notarizations as voters: 13.0 against 8.3 on another set, since the liars complete notarizations.

## A second attempt

About 1,000 simulated attacks from 5 of 8 producers each drew random values for some twenty rules. [blocked-udp-with-loss](blocked-udp-with-loss.md#timeouts-for-slow-blocks) has the method.
An agreement timeout of 6Δ gained 9 to 15%, and now applies in such layouts. Repairs at 0.6 of the median delay gained 12%, but cost TCP 6%, and were dropped.
Demoting every producer whose blocks never arrive, and listing the blocks of demoted voters, gained nothing.

No combination closed the bug. `false-region-voting-large` exceeded 12 s in 9 of 10 of those runs, with a mean of about 20 s and up to 41 s. Its liars censor, so three honest producers carry the whole load,
and one of those gets demoted. `hidden-branch` exceeded 12 s in about a sixth of the runs, although the seeds of its test pass. So the guarantees exclude this layout, and equal sets are the default of the ceremony and of `devnet`.
With equal sets of 22, ten of the slowest attacks took at most 7.1 s on `harsh` with 5% loss, in two new seeds each.

## One rule for the whole kind

Neither of these was built.

- **Version 5 makes every signer a producer.** That removes the layout, and with it [the raised limit](lying-producers-raise-block-limit.md) and [the few live producers](few-live-producers-exceed-limit.md). But its activation would give
  a producer's load to signers on the 200 Mbit/s that the manual advises for them, and remove a role that release 0.4.0 documents.
- **Governance refuses such a layout.** A ledger that has one could then not activate version 5, whose other rules prevent double payments.

The [resend rules for large transfers](liars-delay-large-transfers.md) do not help: `false-region-voting-large` at 22 signers with 5% loss still exceeds 12 s in 7 of 8 seeds, with up to 34 s. In a trace, the honest producers' links were full, and their own blocks omitted batches or were bypassed.

## What is left

- **Liars that vote are not stopped.** `false-region-voting-large` takes 17.2 s at 100 signers, and 12 to 19 s at 22 signers with 5% loss. The liars deny every block, so a citation needs every honest signer, while one region lacks their large blocks.
  With every signer a producer it takes 5.6 s at 100 signers. That is the ceremony's default, and the manual now advises it. Any other attack can add timely votes, so expect more such cases.
- `timely-large` takes 13.8 s at 100 signers, with blocks that the liars have made grow.
- At 22 signers with 5% loss and the cap, two more of 32 runs exceeded 12 s: `timely-large` with 12.5, and `echoed-threshold` with 14.0 and refusals.
- If the liars' blocks are not merged, the honest third cannot raise the block limit, and carries about 9,000 transfers/s of 500 bytes (calculated).
- A third of the producers can now lower the stride, or suppress the reports of an overload, by stating low values. That was not measured.
- A layout in which more than two thirds of the producers can be faulty has no bound.

**Cost.** Where most producers can be faulty, a reported overload needs up to two thirds of the producers. That includes 100 signers with 50 producers, and was not measured at full size.

**Tests.** `TestLyingSignersThatAreMostProducersKeepThePromisedLatency`, `TestAbsentSignersGetNoFirstRequestForAnOldBlock`, and `faulty_majority_test.go` in `forkchoice` and `submission`.

Version 5 has [no rule against a raised block limit](lying-producers-raise-block-limit.md).

# Under packet loss, an attack's onset delayed transfers

Found in [the measurements under packet loss](../decisions/consensus/packet-loss.md#what-is-left).

**Symptom.** With 50 producers and 1% loss on `harsh`, the first 20 s of many attacks exceeded 12 s in half of the seeds, with up to 24 s.

**Causes.** Traces of each block's arrivals and votes showed four:

- Nodes disagreed on whether there was loss, for 10 s and more, and so selected chains by different rules. Empty blocks and those of a node's own region show none.
- One signer's vote for another block barred all lower positions, and every honest signer was needed.
- Honest blocks cited blocks that [a region lacked](byzantine-region-voids-reports.md).
- Large Byzantine blocks made routers look busy, so they resent one copy at a time, to a censoring producer in one case of three.

**Fix.** [Coordination](../../docs/consensus.md#coordination), which a finality lag also starts. On a slow network, a fifth of the producers' delays suffice to detect loss. Resends go to two and then three producers.

Figures continue [the other entry's](byzantine-region-voids-reports.md): six attacks with three seeds each.

| Change | Mean | Worst |
|---|---|---|
| Coordination, and detection by a fifth | 9.4 | 11.9 |
| And the latest round always wins (dropped) | 10.4 | 15.3 |
| Or rounds of four slots at once (dropped) | 9.6 | 13.1 |
| Both (dropped) | 10.1 | 12.8 |
| Producers extend the supported block | 8.8 | 10.5 |
| And inventories every 0.2 s (dropped) | 9.4 | 13.2 |
| Other seeds: copies although the router is busy, without and with extending the supported block | 8.9; 8.3 | 11.7; 11.0 |

## Results

The worst 10 s in seeds 0 to 7, with 50 nodes on `harsh`, 8,000/s and 1% loss, over 20 s of the fault. No transfer was refused. "Before" is the worst seed of
[the earlier measurement](../decisions/consensus/packet-loss.md#results). Rows marked † precede the limit of 25 producers and the exemption of overloads, which do not apply to them.

| Fault | Mean | Worst | Before |
|---|---|---|---|
| None | 5.4 | 5.7 | 7.1 |
| Crash | 8.6 | 10.0 | 9.5 |
| `mixed` | 9.1 | 10.5 | 12.4 |
| `large` † | 9.0 | 11.0 | 19.5 |
| `unreported-large` † | 8.6 | 9.9 | 23.3 |
| `boundary-listed` † | 9.3 | 10.9 | 21.1 |
| `boundary` † | 9.6 | **12.3** | 20.4 |
| `adapted` † | 8.9 | 10.6 | 19.0 |
| `liar-region` † | 8.5 | 10.1 | 22.0 |
| `evasive-large` | 9.5 | 11.6 | 24.0 |
| `false-inventory-large` | 9.6 | 11.6 | 11.6 |
| `false-region` | 8.4 | 10.8 | 21.8 |
| `false-region-large` † | 8.9 | 11.3 | 19.5, in 6 seeds |

Without loss, `false-region-large` took at most 9.8 s (40.3 before), and `false-inventory-large` 9.7 s (17.7).

One run of `harsh-lossy-byzantine` with `false-region` on 25 real nodes at 1,000/s had 7.9 s in its worst 10 s. Its lead-in had 5.6 s, against a limit of 5.

**Left by this attempt.** The margin is thin: one of these 104 runs exceeded 12 s. In a screen of 44 of the 55 faults with one more seed, `equivocation-flood` took 12.6 s, `sponsor-equivocations` 12.3 s and `withhold-shards` 12.2 s.
With 100 signers and relayed votes, `false-region-large` took 14.4 and 14.3 s in two seeds, against 22.0 and 41.2 before. The expected-failure script, with 100 nodes and its first seed, took 20.1 s. In those runs, the p99 until a block included the transfer was 5 to 9 s.
The probable cause, not traced, is a batch in a Byzantine block that is never merged, which its router resends only once finality has passed that block.

**Cost.** A coordinating signer sends an inventory to every other one 2.5 times a second, and votes about 0.5 s later. With loss and 2 KB transfers, a crashed third went from
7.1 to 8.8 s in three seeds. Without loss or faults nothing changes: 2.1 s on `harsh`. `unreported-large` on `wan` took 3.7 to 5.5 s.
`wide-byzantine` took 3.0 to 4.7 s in three seeds, so its slow run of release 0.2.0 did not recur at this size.

**Tests.** `TestAttacksOnManyProducersKeepThePromisedLatencyFromTheirOnset` has the seeds of the reproducer. Also `TestBusyRouterCopiesResendsUnderPacketLossUnlessAdmissionIsLimited`.

## The second attempt

Traces of every preference, vote and resend showed six causes, and four new attacks showed two more.

| Cause | Fix |
|---|---|
| A preference moved to a better sibling before the others' had arrived. Some signers voted on that passing majority, and one such vote costs 3 s. | A new preference is held for 1.1 s. |
| A region fetched only what most signers listed, so liars that listed nothing prevented the fetch. The block was then cited after 5 s. | More than a third suffice. |
| Byzantine filler limited admission, so a resend had one copy, often to another censor. | Four copies, unless honest blocks confirm the overload. |
| A region that lacked parents stretched its block timeout to 5 s. | The timeout follows the arrival of bodies. |
| A batch in a block that only its router had was resent after 7 s. | It is resent once later blocks cite others but not that one. |
| Signers saw a lag at different times. | One joins when more than a third have started. |
| `timely-unmerged`: empty blocks arrive first, and formed a chain that merged nothing. 13 s with 25 nodes. | A preference waits up to 2 s for the round's best block. |
| `false-region-voting`: liars that vote could deny every block for 5 s. 15 to 23 s with 25 nodes. | From 2.3 s on, the lists of nearly a quorum suffice. |

These were tried on 18 to 30 runs each, in which differences below 0.4 s are noise.

| Dropped | Result |
|---|---|
| Availability by a count alone: a third, half or a quorum | 0.4 to 1.2 s worse than with the voters' regions |
| Following the branch with the most preferences | No better than a majority, and echoed preferences could keep a split |
| Ignoring voters that list almost nothing | Helps only against the lab's empty inventory |
| Avoiding producers after a full or overdue block; inventories every 0.26 s; ending a hold early | Within the noise |

**Results,** on seeds that were not used for tuning, on `harsh` with 1% loss and 8,000/s, over the first 15 to 20 s of the attack. None had a refusal.

| Signers | Attacks | Runs | p99 of the worst 10 s | Slowest transfer |
|---|---|---|---|---|
| 100 | `false-region-large` | 2 | 9.7, 10.4; before 14 to 20 | 13.3 |
| 50 | Six | 12 | 7.3 to 10.8 | 14.3; the next 11.1 |
| 25 | `boundary-echoed` | 8 | 9.9 to 14.5, three over 12; before up to 16.8 in four other seeds | 15.1 |

**Open.** Under this loss, a transfer without any attack takes up to 9 s beside a crashed third, so one failed attempt and one split vote together exceed 12 s. The script now shows `boundary-echoed`.
Sending every first attempt twice would shorten that tail at twice the load, and was not tried. None of the attacks was run on real TCP.

**Cost.** A failed small batch is sent four times instead of two or three.

**Changed tests.** The fan-out in `TestBusyRouterCopiesResendsUnderPacketLossUnlessAdmissionIsLimited`, and the threshold in `TestOnlyABlockThatAnHonestSignerListsIsMissing`, follow the new rules.

**Tests.** `TestAttacksUnderPacketLossKeepThePromisedLatencyAtEverySize`, and those in `forkchoice/coordination_test.go` and `submission/packet_loss_test.go`.

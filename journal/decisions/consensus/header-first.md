# Header-first consensus (design H)

**Status:** Rejected. [Variant C](liveness-choice.md) was built instead.

H replaces the attack heuristics with one mode and a latency bound. It shortens most attack tails, equals today's healthy median on `wan`, and is slower under mild faults. On `harsh`, 12 s is probable, not guaranteed.

Figures are seconds, measured in simulation unless marked reasoned [R]. A triple is p50/p99/p99 of the worst 10 s.

## Rules

A round lasts Δ, the one-way delay bound: 200 ms on `wan`, 400 on `harsh`. It has one producer per region, in a public rank. Three rounds form a *frame*, whose first rank rotates over all producers.

1. **Producers cite every tip.** GHOSTDAG selects the parent above the anchor, without ties.
2. **A header travels with its past** above the anchor, and that chain's proofs. Signers fetch nothing before voting.
3. **Availability.** Before each round, every signer sends its producers a signed list of the bodies that it holds durably. A header *lists* the unlisted bodies of its past that a majority acknowledged, with those signatures as proof. Each chain block executes its list in GHOSTDAG order. A body leaves early enough for its proof to reach the next round.
4. **Notarize** the round's best-ranked permitted header, once no better rank is missing, or Δ after its first header, or after 2Δ. Do so even when already holding its notarization.
5. **Within a frame,** a signer's notarize votes extend each other.
6. **Δ before a frame,** each signer sends its anchor to the frame's first producers. It then *pauses* finalize votes until it closes that round, unless everything listed three rounds before is final.
7. **Fetch** a listed body as one shard per acknowledger. Plain members ask their region's signers.
8. **Resend** a batch that is omitted, or unlisted after three rounds, to three producers, then five.
9. A signer doubles its Δ after seven frames without finality, or when the median header is late.

## Arguments [R]

**Safety.** `slotvote.History` and its proof are unchanged. The executed sequence depends only on the finalized header's chain, so certificates cannot disagree. A proof implies 18 honest holders among 100 signers (today 34).

**Latency.** Let honest control messages take at most Δ, including clock error, and a frame's first rank be honest. After a pause, that producer knows every honest lock. By rules 2 and 4, every honest signer notarizes its header. By rule 5, nothing bars the finalize votes. It is final after 3Δ.

A transfer thus takes at most about (12 + 3k)Δ, for k consecutive Byzantine first ranks: 4.8 + 1.2k on `harsh`. Add 4Δ per censored attempt and 2Δ for shard repair. With one of each, k ≥ 5 exceeds 12 s, in 0.2% of frames.

Measured with an unconditional pause and a separate CPU core for control messages: 3,397 of 3,399 attacked frames with an honest first rank met 3Δ.

## Method

[header-first.patch](header-first.patch) adds a standalone model: `go run ./internal/lab/headerfirst -network harsh -fault strongest`. It uses the product's `dag`, `slotvote`, delays, shard counts and cost constants. Under approximately today's rules, its p50/p99 are:

| | Model | Product |
|---|---|---|
| `wan` healthy; crash | 0.67/0.95; 0.76/1.77 | 0.70/0.96; 0.77/1.64 |
| `harsh` healthy; crash | 1.57/2.11; 1.60/4.33 | 1.65/2.11; 2.28/4.60 |

Its medians are therefore optimistic. It omits loss, restarts, partitions, epochs, stride changes and floods. Attacks are reimplemented with an omniscient, zero-delay adversary, so rows are analogous, not identical.

## Results

50 nodes, no loss, 30 s including onset, untuned seeds 9001 to 9008; two to four seeds from 100 nodes on. The 400-member path was corrected after its seeds had run.

| Case | `wan` today | `wan` H | `harsh` today | `harsh` H |
|---|---|---|---|---|
| Healthy | 0.70/0.96/0.98 | 0.71/0.89/1.48 | 1.65/2.11/2.37 | 1.83/2.03/2.09 |
| Crash | 0.8/1.6/2.2 | 1.1/1.7/1.9 | 2.3/4.6/5.7 | 2.1/3.5/5.0 |
| `mixed` | 0.8/2.0/2.5 | 1.2/3.0/4.2 | 2.4/6.6/9.0 | 2.5/6.0/7.1 |
| `boundary-echoed` (H: `boundary`) | 1.4/5.3/7.8 | 1.3/3.1/3.7 | 4.4/13.6/**16.4** | 2.8/6.2/7.6 |
| `false-region-large` | 2.0/5.0/6.0 | 1.1/2.9/3.4 | 4.0/8.3/10.6 | 2.6/7.0/9.2 |
| Its voting variant (not modelled) | 1.3/8.5/9.8 | | 4.9/10.2/**12.1** | |
| `evasive-large` | 0.8/3.1/4.3 | 1.3/3.2/3.9 | 3.9/9.2/11.2 | 3.0/7.0/8.0 |
| `unreported-large` | 1.8/4.3/5.2 | 1.3/3.3/4.3 | 4.1/8.7/10.8 | 2.9/7.1/9.5 |
| `fewest-holders` | | 1.4/3.5/4.0 | | 2.9/7.0/8.0 |
| `strongest` | | 1.5/3.6/4.6 | | 3.5/7.9/9.1 |

| Worst 10 s, `harsh` | 20 nodes | 100 | 400 |
|---|---|---|---|
| `false-region-large`, today | 8.1 | **12.3** | **15.0** |
| `false-region-large`, H | 7.6 | 8.5 | 11.0 |
| `strongest`, H | 8.7 | 9.8 | **16.4** |

With 20 nodes, `evasive-large` worsens from 5.3 to 8.3. With 400, healthy `wan` has 0.73/1.11, today 0.73/0.99.

`strongest` came from 130 random combinations. It splits votes at the deadline, locks signers on hidden notarizations, releases private headers in bursts, withholds large bodies, drops shards and censors. `fewest-holders` gives each body to the fewest honest signers that complete a proof.

**Headers and votes need their own core,** or body decoding delays them beyond Δ. The tables above share one core, like the product's simulator.

| `strongest`, `harsh`, worst 10 s | Shared core | Own core |
|---|---|---|
| 400 members | 16.4 | 8.1 |
| 2 KB transfers | 23.9 | 9.8 |
| Runs above 12, of 400 seeds | 10, up to 17.0 | 3, up to 16.0 |

## What each rule gains

p99 on `harsh` under `strongest`, 7.9 with all rules.

| Change | p99 |
|---|---|
| No rule 2 | 20.2 |
| No rule 5 | 9.0 |
| No pause; no anchor message | 24.9; 12.0 |
| Single-copy resends | 9.3 |
| Votes by blue score (`fewest-holders`, otherwise 7.0) | 15.3 |
| Adding producers' ties; adding all-to-all header echo | 8.3; 8.1 |

Header-first voting alone is insufficient: hidden locks still stall it. The healthy `wan` median is 0.90 without early bodies, and 0.81 without regional producers.

## Variants

| Variant | Result |
|---|---|
| **Lock at once, but send the finalize vote after execution, with the state hash** | Recommended. Healthy: unchanged. Attacks: p99 up 0.1 to 0.8. Finalizations and receipts keep their format [R]. |
| f + 1 acknowledgments | Healthy medians 0.69 and 1.61, but one holder must serve everyone: p99 14.6. |
| 2f + 1 | Healthy `wan` 0.76; attacks similar; today's durability. |
| Unconditional pause | Simpler; healthy 0.80/1.10 and 1.98/2.52. |
| 170 ms; 100 ms rounds | Healthy `wan` 0.68; 1.31. |
| Held prefixes in votes | Not built. The same hops gave 0.69/0.84 and 1.55/1.80. Safety needs a second lock that forbids skipping, and withheld bodies block later ones [R]. |
| Plain members fetch from acknowledgers | p99 42 with 400 members. |

## What can be deleted

The model has no reports, quarantine, inventories, rebroadcasts, oversized rule, packet-loss mode, coordination, contested mode, conflict delay or nominations.

| Files, without tests | Lines |
|---|---|
| `forkchoice`: availability, coordination, inventory, late_producers, packet_loss, quarantine, regional_reports, selective_delivery | 1,281 |
| `consensus`: coordination, dissemination, packet_loss | 268 |
| slot_nomination, pacer, listed, uncited_blocks, rebroadcast | 395 |
| Most of selector, rounds, backlog | 448 |

H adds about 1,000 lines [R]. Deletion requires retiring voting under versions 2 and 3.

## Costs

Per signer, healthy `wan`, 100 signers: 1,420 messages/s with direct votes (today 490, relayed), 6.7 MB/s (6.1), 1,540 signature checks/s. With 50: 770 messages/s (690). A signer signs 25 acknowledgments/s; blocks rise from 10 to 25/s; a header message has about 17 KB [R].

## Open risks

- **Δ must hold.** With 150 ms of jitter on `harsh`, `strongest` has a p99 of 17.9, or 9.4 with 500 ms rounds and an own core. A crash with 300 ms of jitter on `wan` has 9.9 (today 6.1). Stride adaptation and the node clock must stay; rule 9 is crude.
- **Rank, not blue score, selects the checkpoint** within a round, as today's ties mostly do. GHOSTDAG selects the chain and the order, but the bound depends on one rotating producer.
- Equivocation floods enlarge rule 2's messages, so citation limits stay.
- A censor could show a proof only to the sender, which must then forward it. Not modelled.
- Regions are even here, and send times use known delays.

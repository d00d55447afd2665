# Routing in version 2

**Status:** Partly replaced by [the router without reports](router-without-reports.md). The choice of the round and the window for full blocks are in force. The resend rules have changed.

## Problem

With faster votes, the way into a block became a large part of the tail. The router also knew nothing of rounds, and near full
blocks up to half of its bytes were resends.

## Method

    lindqvist-lab simulate --nodes 50 --scenario NAME [--network harsh]

Healthy rows are one seed of 20 or 30 s, `crash` three of 30 s, `byzantine` (mixed) three of 64 s, and single behaviors two of 20 s. Figures are p99 in seconds, with the
worst seed in parentheses. Differences below about 0.2 s with crashes, and 0.5 s with Byzantine nodes, are noise.

## Each rule alone, before rebroadcast existed

| Rule | `wan` healthy, p50/p99 | `harsh` healthy | `crash` | `byzantine` |
|---|---|---|---|---|
| Slots instead of rounds | | 1.67/2.07 | | |
| **Rounds** (the base of the other rows) | 0.67/0.94 | 1.60/2.09 | 1.77 (1.91), by slots | 3.86 (4.71) |
| The round's top-priority producer | 0.62/0.84 | 1.56/2.63 | 1.84 (2.10) | 6.58 (7.85) |
| Standby copies for rounds +2 and +3 | | 1.59/2.09 | 1.63 (1.66) | 3.26 (3.61) |
| Standby copies for rounds +1 to +3 | | 1.60/2.09, 5% more bytes | 1.58 (1.61) | 4.70 (6.07) |
| **A bypass after two rounds, not 2.4 s** | | | | 3.09 (3.69) |

I expected the top producer to be a pure gain. It saves 50 ms when healthy, but was worse in every other column, presumably because it
doubles the size of the block that every signer waits for.

## Standby copies lost

| With rebroadcast and the early bypass | No copies | Two copies |
|---|---|---|
| `crash` | 1.63 (1.67) | 1.63 (1.80) |
| `byzantine` | 2.46 (2.61) | 2.40 (3.00) |
| `censor` (with the earlier resends) | 1.43 | 1.53; 1.50 with three |
| `late-branch` | 1.93 | 1.91 |

A resend after an omission reaches round +2 as well, and the router soon avoids crashed producers. What the copies had gained was
against private blocks, and the early bypass gains that for nothing. They tripled the batch messages, and when blocks were late under load they all became duplicates, so
they needed their own message type and a rule for busy producers. Commit 1673943 has them. A copy for round +1 that requires the
first block was not built: it could save one round against censors only.

## Simpler resends

`TestRoutingLatency`, from submission to the block's slot, p99 and maximum in seconds, and the resent bytes:

| Rule | Censors | Private blocks | Clock 300 ms behind |
|---|---|---|---|
| To 2, 4, then 8 producers | 0.66, 0.89, 11% | 3.87, 4.12, 16% | 1.37, 1.96, 56% |
| To one | 0.68, 1.11, 6% | 3.89, 7.49, 4% | 2.54, 3.64, 48% |
| **To two** | 0.66, 0.92, 10% | 3.89, 4.12, 8% | 1.74, 2.77, 40% |
| **And no margin from isolated omissions** | 0.66, 0.92, 10% | The same | The same |
| To two, and a constant avoidance time | 0.77, 1.13, 40% | 4.02, 7.52, 40% | The same |
| **To two, and the early bypass** | 0.66, 0.92, 10% | 1.85, 2.09, 6% | The same |

The handling of clock steps went too, because the node's time no longer steps.

## Full blocks

`runCompetingRouters` has seven members that prefer the same producer. Each sent up to half a block to it, and resent the rest to
the next full one. Resent bytes, and in parentheses the share included when the load ends:

| Rule | 70% load | 85% | 95% | 110% |
|---|---|---|---|---|
| Before | 82% (98) | 143% (93) | 196% (84) | 198% (77) |
| Batches of at most 1/8 block (also in the rows below) | 91% (99) | 89% (98) | 108% (98) | 203% (88) |
| Members are assigned to the round's producers | 14% (100) | 24% (100) | 71% (99) | 203% (88) |
| **A window per block** | 8% (99) | 4% (98) | 3% (92) | 4% (81) |
| Both | 4% (100) | 4% (99) | 5% (91) | 8% (78) |

The window there lost a quarter at each omission. It now loses an eighth, which included 95% instead of 87% at 95% load in a variant with smaller batches. Its
cost is that the last 5 to 10% of the block space stay unused. On real nodes, most resends had another cause: a batch waited in a busy producer
until its slot had passed. With twice the queue delay in the margin, 2% of the sent bytes were resends; other runs without it had 18 to 24%.

With all the chosen rules, two seeds of 25 s gave a p50/p99 of 0.69/0.99 s for `steady` and 0.78/1.61 s for `crash`.

## How much of the tail is routing

`simulate` splits each latency at the production of the block that gave the transfer its position. With `byzantine-jitter`, 50 nodes and six
seeds of 64 s, before routers avoided the schedule's late producers, p50/p99 in seconds:

| Network | Whole | Until inclusion | From inclusion |
|---|---|---|---|
| `wan` | 1.30/3.08 | 0.32/1.32 | 0.98/2.62 |
| `harsh` | 2.41/6.01 | 0.52/1.97 | 1.77/5.20 |

If every transfer had the median wait for its block, the p99 would fall by only about 0.15 s and 0.3 s.

# Rounds, strides and ties

**Status:** Partly replaced by [one chain](one-chain.md) and [acknowledged citations](acknowledged-citations.md). Rounds, strides, the tie band and idle rounds are in force. The margin for late producers, spaced votes and contested mode are deleted.

[Keeping the votes on one chain](one-chain.md) has since changed the ties, and deleted the margin for late producers and the spaced votes.

## Problem

If a block needs longer than a slot to reach the next producers, their blocks bypass it, and each vote conflicts with the
previous one. That happens on `harsh` (300 ms one way against slots of 200 ms), and on any network with large blocks.

Figures are as in [slot-votes.md](slot-votes.md).

## The stride is only timing

The design made the stride a validity rule: announced by the ledger, copied into anchors, with a limit on turns under old
schedules. We kept slot ownership fixed instead. A *round* is a run of slots whose blocks are all produced at the last
one. Nodes that disagree about the stride lose time, and nothing else, so there is no rule to exploit and none to version.

| Input of a producer's preference | Result |
|---|---|
| Round-trip times | Ignores the load, so 2 KB transfers and 40,000/s stay at a stride of 1. |
| **Median delay of the latest blocks**, plus 60 ns per byte | Chosen. Block size does not grow with the stride, so the feedback that made an earlier prototype diverge is weak: real runs at 40,000/s settled at 2 or 3. |

While an eighth of the producers are reported late, the preference has 120 ms to spare. On 400 real nodes under attack, the
median block took 230 to 280 ms and the next producers waited until 260 ms, so a third of the honest blocks bypassed their
predecessor. In `byzantine-jitter` the margin halves the reversed transfers (33% to 17%), costs 0.16 s of p50, and leaves p99
within the noise.

**The stride adapts too slowly.** A preference needs half a rotation to win the median, has to become final, and applies one
period later. After a step to 40,000/s that took 11 s on real nodes; a shorter sample and one period of lead instead of two
made it 8 s. Until then votes split, which also delays the finalizations that the stride needs. Two local rules shorten that,
but only together:

| Onset of `crash-jitter` | p99 |
|---|---|
| Neither rule | 9.3 |
| Δ follows the measured block delay | 13.7: the nominator only comes later |
| Votes are spaced while blocks miss the next round | 10.1: rounds still close too early |
| **Both** | 7.0 |

An overloaded signer spaces its votes too. The simulated overload has a p99 of 4.3 to 7.2 s over 8 seeds, two of
them above the limit of 6 s; the variants that we tried moved that count between one and three. A faster stride needs agreement without finality, which we did not find.

## Ties

Scores within two rounds of the highest are tied, and the later round wins. Within a round the rank is GHOSTDAG's own
tie-break, so a healthy network's chain is the one that GHOSTDAG selects.

| Tie band, 100 signers | `steady` | `mixed` | `harsh` mixed | `harsh` `rival` |
|---|---|---|---|---|
| None: exact blue score | 0.99 | 2.73 | 6.09 | 6.63 |
| **Two rounds** | | 3.04 | 5.40 | 5.19 |

On `wan` the band gains nothing. On `harsh` it saves about a second and halves the reversed transfers (24% to 13%, and 51% to
24%), so it stays. `lindqvist_tie_overrides_total` counts the blocks whose parent it changed: 8 of 323 in a short healthy run, and
about 9% with a third lying, on 400 real nodes.

## Idle networks

Without operations, producers make one round per 2 s. A block with operations makes every slot active again until it is
final. The first version returned to idle after 2 s regardless; with slots of 1 s, contested mode then waited for a voting
slot that nobody used, and the last transfers of a run took 6 s.

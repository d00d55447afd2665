# Keeping the votes on one chain

**Status:** Partly replaced by [acknowledged citations](acknowledged-citations.md). The tie rule and the wait for a missing better block are in force. Contested mode and the quarantine are deleted.

## Problem

A tie went to the later round. If a block took longer than a round, the next round's best block bypassed it and won, and the signers
left a chain that all of them had just voted for. Two chains then alternated: each was notarized, and neither finalized. With large
blocks, 4 to 33% of the tentative transfers were reversed. [The stride](rounds.md) follows such a delay only after 8 s.

We saw this in timelines of 100 real nodes, which had each block's arrival, acceptance, vote and finalization at every node.

Figures are the mean p99 in seconds over simulated seeds, with 49 nodes and the `mixed` attack. Runs of 36 to 60 s are mostly onset, so they
exceed those of three minutes. `wan` has 50 ms of jitter. Compare only within a table.

## Which block is protected

| 8 seeds | `wan` | Reversed | `harsh` |
|---|---|---|---|
| None | 3.04 | 28% | 4.04 |
| The node's current chain, while the anchor has moved within 4Δ | 3.02 | 5% | 4.72 |
| **A block that was in transit to the producer that bypasses it** | 2.68 | 4% | 4.00 |

The second rule was our first guess. It also holds together the two sides of a real split, because notarizations that Byzantine votes complete
keep the anchor moving. One trace had honest producers extend a known equivocator's block for a second. The chosen rule has no state:
nodes with the same blocks choose alike.

| Transit time as a multiple of the median delay, 16 seeds | `wan` | `harsh` with jitter |
|---|---|---|
| 0 | 2.69 | 5.20 |
| **1.5** | 2.46 | 4.80 |
| 2 | 2.84 | 6.12; worst 14.9 |
| 1.5, but 0 for 6 s after each new late producer | 2.87 | 5.34 |

At 2, the protection spans two rounds. On real nodes, one region that had seen a Byzantine block then overruled the other four.

## No vote for a substitute

At the deadline, a signer without the round's best block voted for the second one, which conflicts with the votes of those that had the
best. The next round's block arrives at about that time anyway, and settles the question. Waiting for it took `harsh` from 4.82 to 4.00,
and `wan` from 2.85 to 2.68.

## Rules that this made unnecessary

| Deleted | With it | Without it |
|---|---|---|
| Spaced votes while blocks miss the next round | `delay-step` 4.17 | 3.59 |
| Longer rounds while many producers are late | `wan` 3.18, p50 1.27 | 3.02, p50 1.09 |

Contested mode stays, for 16Δ instead of 48Δ. Without it `mixed` is no slower, but `evasive-flip` rises from 2.56 to 3.08.

## Tried without gain

| Idea | Result |
|---|---|
| Vote for a block only once the next round extends it | 2.95 against 2.75, and 4.60 against 4.12 on `harsh`. Splits become rarer, but every transfer pays a round. |
| Producers wait Δ/2 for the previous round while the anchor is stale | 2.56 against 2.46; 5.71 against 4.80. |
| A conflict delay of 1.2Δ instead of 2Δ | 2.61 against 2.46; 4.85 against 4.80. |
| Contested mode after 5Δ or 8Δ without a finalization | 4.44 and 4.68 against 4.66 on `harsh`, within the noise. |
| Only a round's best producer merges any old tip | No difference beyond the noise in 4 seeds. It applies to quarantined blocks only. |

Not built: extending a block of which only the header has arrived. It would take the payload off the producers' path, but a withheld body would then
void the honest blocks above it.

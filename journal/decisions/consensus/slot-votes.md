# Voting at every slot

**Status:** Partly replaced by [acknowledged citations](acknowledged-citations.md). The vote rules, views, conflict delay and nominations are in force. Contested mode is deleted.

## Problem

In version 1, a view holds one vote for one block. With 33 of 100 signers withholding, a certificate needs all 67 others,
so one signer that lacks a block fails the view, and the next view is nominated. About 70 of 100 checkpoints were
nominated with a third lying, and all of them on `harsh`: a leader chose the chain, not GHOSTDAG. p99 was 3.7 s on `wan`
and 7.2 s on `harsh`.

Version 2 lets a signer vote at every slot, for blocks that may conflict. A split then costs one later vote, not a view
change. [docs/checkpoints.md](../../../docs/consensus.md#checkpoints) has the rules, [the review](../../reviews/slot-votes-review.md) the safety
argument, and [block-availability.md](block-availability.md) and [rounds.md](rounds.md) the rules around the votes.

Figures are p99 in seconds, from `lindqvist-lab simulate` at 8,000 transfers/s unless marked as real. Each is the mean of 2
to 8 seeds of 40 to 60 s, with 49 or 50 signers unless stated. Seeds differ by up to 1 s, so smaller differences are noise.

## Votes alone gain little

| 100 signers | `steady` | `crash` | `mixed` | `harsh` | `harsh` crash | `harsh` mixed |
|---|---|---|---|---|---|---|
| Slot votes, version 1 dissemination | 0.96 | 2.74 | 3.61 | 2.10 | 5.0 | 11.6 |
| With rebroadcasts | | 2.09 | 2.73 | | | 5.86 |

Nominations disappeared, but the wait under faults did not fall until blocks reached everyone together.

## Views

| Option | Result |
|---|---|
| Timers skip views, as first designed | A skip certificate needs the same 67 signers as a notarization, so it arrives no sooner than the vote that it replaces. Not built. |
| No views: a signer with a lost log waits until the slot passes a horizon | Rejected on paper. The horizon is a clock reading, so safety would depend on the clock that the signer had before it lost its log. |
| **Views change only on request** | Chosen. Their one remaining job is to give a signer positions above every vote that it may have forgotten. |

The first version granted every request at once. Byzantine signers requested continuously, and votes that straddled a view
change were lost: `adapted` took 5.46. With one grant per 15 s, and the size rule of block-availability.md, it took 2.06.

A position is packed into the 64-bit view number of version 1. Vote logs, certificates, anchors and the block store's keys
therefore kept their formats, and no migration was needed.

## When a vote may conflict

A conflicting vote bars the finalize vote for the earlier block. Switching too early destroys a finalization that was about
to happen; switching too late prolongs a real split.

The first rule waited 3Δ from the *slot* of the last vote. The simulator gave 2.5 with it, and 400 real nodes gave 8.8.
In that run all 67 signers voted for one block, the last of them 850 ms after its slot because it had to fetch a parent.
62 had switched to a later block 190 ms before the notarization arrived. That repeated for 7 s, until a nominator ended it.
The wait now runs from the *vote*, for 2Δ: `mixed` with 100 signers gave 2.84, 2.57 and 3.04 for 1Δ, 2Δ and 3Δ. We had tuned on the simulator's means, where blocks arrive 30 to 60 ms sooner than on
real machines. The scenario `byzantine-jitter` adds that delay.

**Contested mode.** Each slot in which 34 to 66 honest signers agree gives the adversary a notarization that it can reveal
later, to move everyone's anchor to another chain. Voting only at spaced slots after such a move ends that.

| | `flip-late` | `harsh` `flip-late` |
|---|---|---|
| Without contested mode | 3.12 | 7.27 |
| With it | 2.46 | 5.22 |

Entering the mode also when a notarization stays unfinalized for 10Δ changed nothing: `mixed` 2.28 against 2.26,
`delay-step` 4.42 against 4.29, `crash-jitter` 8.7 against 8.4. It was removed.

## The nominator

Without timeouts of views, the nominator's turns are intervals of slots, which start after 20Δ without a finalization. A
rule that refused stale nominations stalled random seed 9018 for good after a partition, so signers now follow any
nomination that their locks allow. A Byzantine nominator can therefore finalize a short chain once, which ends the turns.

## Checks

`spec/slot_votes.pml` exhausts five scenarios, with compaction, an epoch's end and up to two lost logs, and finds a
counterexample for each broken rule that `spec/check` lists.

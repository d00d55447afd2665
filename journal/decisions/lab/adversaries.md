# Adversaries that also run on real nodes

**Status:** In force.

## Problem

The attacks that shaped protocol version 2 lived inside a simulator. They read honest nodes' deadlines, selected parents and
pending votes, and delivered 4 MiB blocks to 40 nodes at no cost. No real node can do either, so their figures could not be
checked on separate machines.

## Options

| Option | Result |
|---|---|
| Keep an omniscient adversary, and write a second one for real nodes | Not built: two attacks under one name could not be compared. |
| A coordinator process with a channel to each Byzantine node | Not built: it needs a control channel between hosts, and adds its own delay. |
| Each member acts alone, on shared keys, the public schedule and its own messages | Chosen. One implementation serves both. |

| The prototype | Its replacement |
|---|---|
| Saw every honest vote | A Byzantine relay completes a notarization with the shared keys. A third of the relays are Byzantine. |
| Read a producer's selected parent | The best honest block in the member's own DAG. |
| Intercepted a signer's conflicting vote | The notarization leaves as soon as the member sees the conflicting block. This is weaker. |
| Read a signer's deadline | 2Δ after the round's start, less the measured delay and an estimate per byte. |
| Sent large blocks at no cost | All members derive one body and exchange only headers. Whole regions get shards through the regular broadcast. |
| Counted private blocks globally | Each member releases its own at the end of every ninth slot. |

Sending whole large blocks was rejected by calculation: 32 colluders and 40 signers take 300 MB, or 2 s of a 1 Gbit/s uplink.

## First figures

Simulated p99 in seconds on `wan`, one seed of 15 s with 25 producers. Version 1 had 40 signers. Version 2 had 31, and only its
votes and fork choice, without any rule for dissemination. The runs show that the attacks take effect; they do not rank them.

| Attack | Version 1 | Version 2, votes only |
|---|---|---|
| `majority` | 3.8 | 2.6 |
| `flip-late` | 3.7 | 3.1 |
| `liar-region` | 3.0 | 1.7 |
| `large` | 7.0 | 4.6 |
| `split-confirmation-large` | 5.4 | 3.8 |
| `boundary` | 4.4 | 6.2 |

At that stage, `boundary` stopped finality for over 10 s on 7 real nodes, and the simulator gave a p99 of 11.6 s at that size.

## What version 2 made harmless by accident

- `double-vote` echoed each signer's own vote. Without splits at one position that is honest voting: p99 was 1.0 s. One side now
  gets votes for another block.
- `late-notarization` and `late-branch` waited for a skip vote, which version 2 does not cast at a timeout. They now use timers.
  A fixed 2Δ stopped working as the protocol improved: in `adapted` on 16 members, 47 of 353 hidden notarizations were still above the anchor
  after Δ/2, 4 after Δ and none after 2Δ. The delay now varies over that range.
- Skip votes of a third end no view, but a recovering signer's view request does. In `adapted`, the members take turns sending one.

# Certificates of ended epochs

**Status:** In force.

## Problem

A certificate was verified against the keys of its own epoch, however old. After all four signers had rotated, three retired
keys signed a finalization of epoch 0. Every node fetched its block as a certified ancestor, without signature checks, and the
current signers finalized the unsigned transfer of 1,000,000.00 in it. Other checkpoints ended the nodes with a safety error,
or left them waiting for history forever.

## Where an old signature was believed

| Path | Effect | Now |
|---|---|---|
| Finalization in a certificate message, nomination, restart reply or anchor response | Unchecked blocks, exit, stall | It only proves an anchor. |
| Notarization in the same messages | It replaced the view's anchor in memory, and any number was stored. Between the finalization of the end and its commit, it also certified blocks. | The same. The registry is keyed by the whole anchor. |
| History segment | Unchecked headers and blocks | Refused. |
| Certificate that arrived before the node finalized the end | It stayed the highest finalization, and its pending blocks stayed trusted. | Forgotten at the end. |
| Two headers for one slot | They excluded the member for 10 minutes. One was enough against the member's own block. | Slots are keyed by epoch, and a retired key gives no evidence. |
| A live header | It displaced the member's own roots and broadcast records. | Accepted only as a dependency. |
| An own vote in a restart reply | It could start recovery. | Ignored. |

## Options for anchors

A block in transit at the epoch's end can cite a notarization that some node lacks. These options were reasoned, not measured.

| Option | Why not |
|---|---|
| Ignore every certificate of an ended epoch | That node could accept neither the block nor its honest descendants. With over a third of the signers in that state, no certificate would ever release them. |
| Require no certificate for an ended epoch's anchor | Nodes of 0.1.0 require one, so any Byzantine producer could split a mixed network. |
| Accept any that a block awaits | The store has one certificate per view. A producer could cite a block whose forged certificate nobody serves. |
| Accept it, but never cite the block | At an ordinary epoch change, an honest producer would be left out for the grace period. |
| **Accept it, and cite the block only if current keys prove the certificate** | Chosen. More current signers than may be Byzantine include an honest one. Only a mass rotation or a replaced committee pays the previous row's cost. |

## Checks

Each carrier and kind has a test in `consensus`. The simulator delivers a forgery
every 100 ms after a rotation; 2,000 random seeds with a rotation each had no failure. With 16 nodes that all rotate, p99 is
1.6 to 1.8 s over four seeds, with or without the rule that a retired key starts no root.

## What remains

A node that has not executed the end of an epoch cannot know that its keys are retired. A quorum of them can give it another
history, or unchecked blocks that stay in its DAG after it learns the true end.

# Getting every block to every signer

**Status:** Partly replaced by [acknowledged citations](acknowledged-citations.md) and [shard repair](../network/shard-repair.md). Inventories and confirmed scores are in force. Rebroadcasts, reports of late producers and the rule for oversized blocks are deleted.

Late producers have since been [quarantined](quarantine.md), with another threshold, and no uncited block is rebroadcast.

## Problem

When a certificate needs every honest signer, finality waits for the last one to accept the block, and so for its whole
past. A Byzantine producer shows a block to one honest producer, which cites it. Everyone else then has to fetch it, from
holders of which a third never respond. Timelines of the slowest transfers showed this in almost every case.

Figures are as in [slot-votes.md](slot-votes.md).

## What each rule gained

Rows are cumulative. An empty cell was not measured.

| Rules | `mixed` | `harsh` mixed | `large` blocks | `flip-late` |
|---|---|---|---|---|
| None (100 signers) | 3.61 | 11.6 | 4.5 to 8.4 | 4.48 |
| Inventories; producers rebroadcast what they cite to the regions that lack it, and cite at most 1 MiB of it (100 signers) | 2.73 | 5.86 | 7.33 | 3.21 |
| Oversized blocks are cited later; superseded anchors need no certificate; five relays; faster regional polls | 2.14 | 3.91 | 2.03 | 2.46 |
| The same on 8 seeds of 45 s, after routing changed | 2.46 | 4.32 | 2.72 | |
| Every second late poll goes to any signer | 2.26 | 4.32 | 2.70 | |

**Polls.** A trace of one signer showed its whole region lacking a block while it asked four Byzantine holders in turn, for
0.5 s each. A block matters to finality only if many honest signers have it, so a random signer is a good source.

**Oversized blocks.** The limit was first twice the median plus 1 MiB. Routers prefer the nearest producer, so honest blocks
on real nodes ranged from 80 KB to 4 MB at 2 KB per transfer, and signers disagreed about the largest. `max-size` on 50
real nodes left 24% of the tips uncited and reversed 25% of the tentative transfers; with three times the median, 3% and 11%.
The price is `split-confirmation-large` on `harsh`, which rose from 5.7 to 7.1.

**Old rebroadcasts were dropped.** On 400 real nodes, about one honest block in 60 was accepted 2 to 4 s late. Each cited an
old block, whose rebroadcast the receivers refused as unrequested backfill, and then fetched. Such bodies are now kept for
2 s, and charged to the producer that cites them.

**Lagging nodes.** At 40,000/s, nodes that were short of CPU reported blocks as lacking that sat in their own queues, and
traffic rose to 2.7 bytes per payload byte. We stopped the inventories of every node with a queue delay above 50 ms, and did not
rerun the attacks. Large Byzantine blocks cause that delay everywhere, so producers lost sight of what was rare:
`boundary-listed` rose from 3.0 to 6.0, and to 10.0 on 50 real nodes. With a threshold of 150 ms it is 3.0 again.

## Late producers

A block that reaches one region in time and the others late splits the votes. Ranking its producer last avoids the
repetition, but only if all nodes rank alike.

| Source of the ranking | Result |
|---|---|
| Each node's own observation | Not built: the favored region would still vote differently. |
| The final chain: a block is late if the chain block two rounds later lacks it | 2.24 and 3.96 simulated, but 5.8 on 400 real nodes. A Byzantine chain block omits honest blocks, and a neighbor cites the Byzantine ones, so mostly honest producers were ranked last. |
| **Reports in the headers**, of which 40% in the final chain must agree | Chosen. With the longer conflict delay and longer rounds, 3.9 on 400 real nodes. A third cannot accuse anyone alone. |

A threshold of 2Δ gave 2.96 in `byzantine-jitter` and 4.68 on `harsh`, against 3.32 and 5.16 with 3Δ. The rule needs
about two rotations to act, and a producer that stays just within the threshold evades it.

## Designed, and left out

| Rule | Why |
|---|---|
| Announcements to four neighbors | Regional polls do the same, and cost nothing while no block is missing. Not measured. |
| The body leaves before the header | The whole block waits at most 60 ms for the previous round. Without any wait, 1.5% of the blocks left a tip uncited; twice the wait gained nothing. |
| Inventories to all signers every 500 ms | They go to the next round's producers, and to the signers only while the anchor lags. |
| Standby copies of batches | A resend after two rounds [measured the same](../submission/routing-version-2.md). |

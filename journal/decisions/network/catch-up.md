# Catching up

**Status:** In force.

## Problem

A 10-minute partition at 8,000 transfers/s leaves a region 2.4 GB behind, and a node has 2 GiB of memory. With the stall
refusal off, both sides of a split also hold thousands of unfinalized blocks that the other lacks. Any peer may lie or stay
silent, and serving must not delay the server's votes.

## Decisions

These were reasoned, not compared; cluster-runs.md has the measurements of the result.

- **Headers first.** A header commits to its body and states its size, so a node learns a whole branch for a few hundred bytes
  per block, and can then download bodies from many peers in any order, within exact byte windows. Walking parents body by
  body would take one round trip per level: 3,000 levels at 200 ms is another 10 minutes.
- **Bodies go to disk on arrival.** The pool of pending blocks holds headers only, so memory does not depend on the branch.
- **A block is kept only while a root needs it.** A root is a certificate, or one of a member's four latest live blocks.
  Budgets per missing block would let colluding producers multiply them by citing each other.
- **Finalized history is a separate mode.** More than 15 s behind, a node ignores live blocks and streams segments that end at
  a certificate, without checking the batches' signatures. Following the DAG instead would fetch backwards from the present,
  and could execute nothing until the last block arrived.
- **Bounded steps.** A candidate is at most 60,000 operations above the anchor, and at most 200,000 are executed above the
  final block. A node that is behind can thus execute between any two consecutive finalizations in memory.

## The stall refusal

After 30 s without a finalization, nodes refuse new transfers and producers make empty blocks in every fourth slot. With
`consensus.ignore_stalls`, transfers continue to become tentative on both sides. It is off because everything accepted during
the split must be downloaded and finalized before anything newer, which delays fresh transfers for a time proportional to the
length of the split.

## A whole region returns

At 400 nodes, 80 returning nodes took 108 s. The others' p50 was 1.2 s for all that time, and two regions had a p99 of 3.2 and 7.3 s.

- The uploads showed that only the two nearest regions served, at peaks of 20 to 34 MiB/s per node, signers and the largest members
  included. The other two regions had a p99 of about 2 s, so consensus was not the cause.
- The returning producers were connected but silent. Rounds waited for them, and then lengthened.
- I expected the download to bound the catch-up. The CPU figures suggest instead that the returning machines were saturated. So
  sharing blocks within the returning region, my first idea, would have slowed it.

| Change | Measured alone |
|---|---|
| History comes from all regions, from members without a role first, and from the peer that would deliver soonest | First requests of 80 nodes: 240 servers instead of 80, and 19 blocks at the busiest instead of 43 |
| A lagging node sends a notice, and peers treat it as unreachable | With the other rows, 20 simulated nodes: p99 per 10 s after the heal 1.73, 1.34, 1.28, 1.06 instead of 1.64, 1.38, 1.36, 1.35 |
| A server's rate falls with its queue delay | Unit test only |
| A signer serves half, and final blocks always use the bulk budget | Unit test only. A request flood had taken 56 MB/s from a signer; the budgets now allow about 17 for final blocks. |

Replay costs about 6.5 µs per transfer in a profile of a real node, spread over decoding, execution and storage as in live
operation. Ten minutes at 6,700/s thus need 26 s of one core, which leaves the goal of 30 s no room for the network.

On one shared machine, one of five nodes caught up 70 s in 7.4 s at 8,000/s, and in 7.5 s at 2,500/s of 2 KB. The others' p99 after the heal
was 1.95 and 1.53.

## Soak

Five nodes ran for an hour at 600/s on commit 1ea8d76, on a shared machine. The median p99 of 10 s was 0.98, 0.95, 0.95 and 0.96 by
quarter. The run still missed its limit: for 70 s of the last quarter, latency reached 21 s and 5,152 transfers were refused. Other
jobs were overloading the machine then, but the episode was not traced. Memory grew by a factor of 1.21 from the second quarter to the
last, against a limit of 1.25, and peaked at 306 MiB.

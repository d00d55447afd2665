# Catching up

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

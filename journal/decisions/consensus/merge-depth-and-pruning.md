# Merge depth, pruning and parent selection

**Status:** In force. Producers also keep [a margin](merge-margin.md).

## Problem

Nodes prune at different times, and a restarted node holds only the blocks from the retention slot upward. All of them
must reach the same validity, color and order for every block that can become final. The merge depth D alone does not
give that: a header can name an arbitrarily old parent or anchor.

## Rules

The **merge root** of a block is the lowest block on its chain at most D slots below it. Every merged block has the
selected parent's merge root on its chain. In addition:

1. Every parent's slot is at least the selected parent's slot - D.
2. An anchor more than D below the highest parent slot is stale: every parent counts as having it on its chain.
3. A block of an older epoch is mergeable until the grace period after the first block of a later epoch on the merging
   block's chain. That first block is above the merge root, so it is retained.
4. Parents are distinct.
5. A parent with the same anchor view has the same anchor. Certificates imply this, but the mergeset order is
   topological only if it holds, so it is checked.

## Why 3D is enough

Let F be the final slot. A block without the final block's merge root on its chain is abandoned: merge roots only
rise, so no later chain block can merge it. `Insert` checks this before any traversal. For any other new block:

- its selected parent is at or above F - D;
- its parents (rule 1), its anchor unless stale (rule 2), and its selected parent's merge root are at or above F - 2D;
- a mergeset member is checked against that root before its parents are read, so those are at or above F - 3D;
- coloring reads the mergesets of chain blocks above that root, whose members are at or above F - 3D.

A pruned node may answer `ErrAbandoned` or `ErrMissingParent` where an unpruned one accepts, but only for a block that
cannot become final. It never answers `ErrInvalid` for a valid block.

## Evidence

`TestPruningAndRestoreChangeNothing` compares a DAG that prunes and restarts with one that does neither, on histories
with stalls, gaps, epochs and equivocations. Each row is one mutation, on 150 seeds of 1,500 headers.

| Mutation | Failing seeds |
|---|---|
| None | 0 |
| Without rule 1 | 149 |
| Without rule 2 | 132 |
| Retention D | 80 |
| Retention 2D | 0 |

Random histories did not show that the third D is necessary. `TestColoringReachesThreeMergeDepths` constructs the case,
and fails with 2D. A single run with 1,500 seeds of 800 headers found no difference in results; two of those histories
pruned nothing.

## Consequences

- After a gap longer than D, the first new blocks are siblings on an old block and cannot merge each other. One branch
  wins and the others are abandoned. Measuring the depth from the first block after the fork would merge them, but
  needs the old block, which other nodes have pruned.
- Two selected chains can stay disjoint while they merge each other. The first benchmark had a constant anchor and
  first-in first-out delivery, and failed at slot 30,622 with D = 12,000 because a block 35 slots old violated the
  merge depth. An advancing anchor prevents this. In a stall longer than D, `SelectParents` omits the other chain.
- With a stale anchor, a heavier parent would become the selected parent even without the anchor on its chain. So
  `SelectParents` never uses a parent that outranks the best block then.
- Pruning follows arrival order, which needs no heap and keeps the pruned set closed under ancestry. A late block stays
  below the retention slot until the earlier arrivals are pruned.

## Parent selection

Validation and selection use the same mergeset builder, so an honest header is valid by construction.

Looking only at tips is not enough: a tip that is unmergeable or over the limits can reference a fresh honest block,
which is then no longer a tip. So a rejected candidate is replaced by its parents, newest first, and removing an
abandoned tip makes its childless parents tips again. A slice is a prefix of the branch's own execution order. Cutting
only at its chain blocks would not work, because one chain block's mergeset can exceed the slice limit.

    go test ./internal/dag -run '^$' -bench SelectParents -cpu 1 -count 3

| DAG (k = 32, 192 parents, 320 merged blocks; shared AMD EPYC) | Time per call |
|---|---|
| 5,000 sibling tips | 0.6 ms |
| A foreign branch of 6,000 blocks | 2.6 to 2.7 ms |
| 5,000 siblings on top of that branch | 15 to 16 ms |

The last row took 38 ms in one run before slicing stopped at a full slice. The machine was busier then: the other two
rows took 0.8 and 3.3 ms.

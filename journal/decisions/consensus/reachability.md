# Reachability and coloring cost

**Status:** In force.

## Problem

Inserting one block asks "is X in the past of Y?" thousands of times: once per parent edge of the mergeset, and once
per pair of a candidate and a recent blue. With 50 blocks in flight and k = 124, the limit is 2,500 blocks per CPU
second and the goal is 10,000. Neither time nor memory per block may grow with history, even in a finality stall
(nothing is pruned) or when some blocks are never merged.

## Options

| Option | Result |
|---|---|
| One flat bitset of the past per block | Measured. Fast on a short history, but memory is quadratic. |
| Interval labels with future covering sets (Kaspa) | Not built. A query is a binary search, and reindexing has long worst cases that a producer can provoke. |
| Bitset of a recent window, with "everything older is in the past" | Not built. One block that is never merged keeps the window open until it is pruned. |
| Persistent bitset: inline tail and shared trie | Chosen. |

Blocks get dense indexes in arrival order. A block's past is its selected parent's set plus its mergeset. The highest
512 bits are inline. Lower bits are in an immutable radix trie, which blocks share: the path to a leaf is copied only
when the tail advances, or when an old block is merged. Copying a path drops its pruned subtrees. A block that is never
merged is one zero bit.

Chain queries (`HasOnChain`, the merge root, the first block of an epoch) use one skip pointer per block, to the height
with the lowest set bit cleared. That takes O(log² n) steps at worst.

Coloring needs the blue anticone size of recent blues, per chain. A map per block would hold about 100 entries at this
width. But a block's blues, in coloring order, extend its selected parent's, so the distance from the end identifies a
blue. A block stores one `[]uint16`, which is also equal on all nodes and goes into the record unchanged. Parents are
not stored either: a flag marks the mergeset members that are parents, and the other parents add nothing to the past.

## Measurements

    go test ./internal/dag -run '^$' -bench Insert -cpu 1 -benchtime 20000x

AMD EPYC, 32 cores, shared with builds and with the other runs of this table. The same binary varied by a factor of 2,
so the table shows that there is no slowdown with history, and not which row is faster. Times include header generation
and garbage collection. Three runs per row, seven for the first.

| k, in flight | History before the 20,000 timed blocks | Blocks/s | Bytes per retained block |
|---|---|---|---|
| 124, 50 | 1,000 | 11,103 to 14,891 | 1,306 |
| 124, 50 | 100,000 | 9,225 to 11,613 | 1,349 |
| 124, 50 | 1,000,000 | 22,184 to 25,676 | 1,362 |
| 124, 50 | 1,000,000, pruned | 10,493 to 18,687 | 1,448 |
| 124, 50 | 1,000,000, pruned, 1% never merged | 11,963 to 18,046 | 1,441 |
| 32, 10 | 100,000, pruned | 95,145 to 151,624 | 687 |
| 124, 50, flat bitset | 1,000 | 15,476 to 15,909 | 2,554 |
| 124, 50, flat bitset | 100,000 | 6,600 to 10,774 | 9,118 |

At the default rate, 36,000 retained blocks take about 25 MB.

A profile attributed 26% of the time to `hasIndex`, which exceeds the compiler's inlining budget. Expanding it in the
coloring loop changed the median of seven alternating runs from 11,173 to 11,920 blocks/s, and the worst run from 9,455
to 11,103. That gain is smaller than the noise.

### Is the cost flat?

The table above is too noisy to show a small slope, and so is CPU time alone: three more runs gave 14,093 to 19,331 blocks
per CPU second at 1,000 blocks of history, and 6,486 to 23,981 at 1,000,000. `BenchmarkHistoryRatio` therefore alternates
between the two histories every 1,000 blocks in one process, without pruning, at 50 in flight and k = 124.

    go test ./internal/dag -run '^$' -bench HistoryRatio -cpu 1 -benchtime 100x -timeout 0

| CPU µs per block, at a load average of about 130 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 1,000 blocks of history | 72.8 | 74.5 | 70.6 |
| 1,000,000 blocks of history | 80.7 | 79.8 | 74.5 |

A thousand times the history costs 6 to 11% more. Both share one heap, so this does not separate garbage collection.

## Wrong guess

The first workload had 62 blocks in flight instead of 50, and gave 6,500 to 7,400 blocks/s. The benchmark now reports
the measured number in flight beside the rate.

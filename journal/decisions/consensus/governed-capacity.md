# One governed capacity

**Status:** In force.

## Problem

A dozen constants each capped the network, at different rates. The lowest was a member's quota of 2,000 transfers/s, which `bench` hid by
giving every member the highest weight. A real genesis cannot do that: only a vote sets a weight. The default settings must carry 50,000/s.

## Decision

Version 4 has the parameter `capacity_per_second`. Each constant keeps its tuned value at the default of 50,000, and scales from there.
So the default network changes only in its quotas, and a ledger of version 3 needs no second vote.

| Limit | Cap before, transfers/s | Now |
|---|---|---|
| Entry and byte quota of a member | 2,000 | 30% of the capacity at the default weight |
| Its peak rate | 10,000 | The same 30% |
| Highest block limits | 168,000 | 3.3 times the capacity, up to 16 MiB per block |
| Rate that admission assumes | 45,000 | 0.9 of the capacity |
| Step limit, execution window, uncommitted bytes, backlog, mergeset, outbox, producer queue, signatures | 67,000 to 300,000 | In proportion, above the default |

| Option | Verdict |
|---|---|
| Delete `max_block_bytes` and its like from version 4 | They are in every stored configuration, and the base limit needs a parameter that does not follow the capacity. |
| Weights in proportion to each member's size, in genesis | Founders would state their own weights, and an activated ledger has none. The default weight admits the largest member instead. |
| Blocks above 16 MiB | Each is coded and decoded by one goroutine, and every receive budget assumes that size. A capacity above 218,000 needs more producers per slot, and validation says so. |
| A base limit in proportion to the capacity | A Byzantine third can always fill it, and it bounds what that third pushes onto a small member's link. |

**The cost:** one member can now make every node store 7.5 times as many entries per day. A cooperative that stays at 8,000/s can vote the weights down.

## Growth in one step

A doubling takes half a rotation and a notarization, so a step from nothing to 150,000/s needed three of them.

| Option | Verdict |
|---|---|
| Four times the majority's size | Ordinary blocks at 8,000/s would already raise the limit above the base. |
| A demand that producers state in the header | A producer sees only what routers send, and they send no more than fits. A hint from the routers would let any member raise the limit without using its quota. |
| A window of the last few blocks | Ten consecutive blocks can have a Byzantine majority. |
| **Eight times the size that more than two thirds have reached, if that is three quarters of the base** | Chosen. At least half of the honest producers must have filled their blocks. It ends at 1.5 times the capacity. |

**It applies only above the default capacity.** At first it applied to all, and `TestBlocksThatOneRegionLacksKeepThePromisedLatency` failed. At 20,000/s, that attack fills the honest
blocks, and the Byzantine ones then grew to 3.7 MiB. The settled p99 exceeded 4 s in 15 of 24 seeds, against 6 without the rule. A network with a higher capacity
has that exposure, and no attack has been run at such a capacity.

## Measurements

The commits before and after alternated three times on an idle AMD EPYC, with the ledgers in memory. The three scenarios ran at once, on 8, 8 and 16 cores.
The earlier commit has the highest weight, except in `greedy`. No history had a violation.

| | Before | After | Limit |
|---|---|---|---|
| `payroll`, 10 nodes: slowest file, s | 3.86, 2.97, 2.88 | 2.83, 3.13, 2.80 | 4 |
| The others' p99 | 1.41, 1.08, 1.06 | 1.35, 1.10, 1.21 | 2 |
| `greedy`, 7 nodes: the others' p99 in the worst phase | 1.30, 1.24, 1.16 | **1.61, 1.32, 1.45** | 2 |
| A step to 100,000/s on 7 nodes that lack the CPU time: % refused | 28, 13, 13 | 10, 6, 7 | |

These runs preceded that restriction.

`greedy` got slower because its member may now send half as much again. `payroll` meets its limits with both commits, so
[the misses that we blamed on the base limit](base-block-limit.md) needed a busy machine as well.

**A step from nothing to the default capacity is not free of refusals.** Ten nodes on 12 cores, on `wan`, refused 2.1, 2.2 and 3.3% of 18 s at 50,000/s, also before the restriction. In two of the runs all refusals were in the
first 6 s, and the p99 afterwards was 1.65 and 2.47 s. The probable cause is that the backlog during the blocks' growth exceeds the admission window.
Above the default, the window allows 2 s for that. At the default it does not, because a larger window [made true overloads miss their limit](../submission/admission-window.md).

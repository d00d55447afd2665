# The backlog of a split

**Status:** In force.

## Problem

With the stall refusal off, 90,421 transfers were still pending 130 s after a split of 90 s on 50 nodes. The losing branch merged at
about 2,000 transfers/s, and each member resent 64 KiB/s. That is minutes for a large member, and no limit for hundreds of small ones.

## Options

A member now resends its backlog at a multiple of the speed at which it accumulated, so the total does not depend on the members'
number or sizes. Each row is one run. Those on one machine shared it with other jobs.

| Rule | Run | Result |
|---|---|---|
| Four times the speed, or twice while busy | 5 nodes on one machine, 10 minutes at 1,500/s | Nothing left pending, and latency normal in 70 s. But 490,000 attempts had expired, and new transfers waited 40 to 50 s, presumably behind their markers. |
| Markers are paced too; the speed falls from 4 to 1 with the queue delay | The same, with busier cores | Nothing left pending. Latency normal in 130 s, with 13,694 refusals. |
| The same | 50 nodes on 15 machines, 90 s | Not normal after 90 s, and 1.5 GB resent for a backlog of 0.4 GB |
| **The speed is 1.6 s over the age of the last checkpoint**, and block timeouts grow by that age | Not measured alone | Chosen because the queue delay does not show a saturated link |

I blamed the third row on the speed. A simulation that would not finish then showed another cause: the fork choice compared every
unfinalized block in each of 40 rounds, and walked the chain for each. It took 91% of the CPU time with a split of 50 s, and now takes 10%.
Profile a stall after every change to the fork choice.

The download of the other side's branch competes with finality. Ten simulated nodes at 160 Mbit/s, three seeds, a split of 50 s:

| Download of old uncertified blocks | Age of the last checkpoint at the first node that is behind, 60 s after the heal, s |
|---|---|
| At a fixed rate | 33, 28, 23 |
| **At most 2 MiB in flight while the node is saturated** | 15, 1, 1 |
| That, and a quarter of the rate | 20, 32, 18 |

## What is left

Recovery has two outcomes. If the first notarizations stay near the fork, a new chain starts there and both branches are resent. A
simulated split of 10 minutes was then normal after 10 s, and drained in 120 s. If one side's chain wins, new transfers wait
until all of it is final, which took about as long as the split in the table above. Starting a new chain after every long stall would
remove the second case. It needs signers and producers to agree on when to drop the old one, and was not built.

The simulator cannot measure the old byte limit, because its routers see small batches that only blocks scale up.

With the stall refusal on, `partition-split-roles` on 10 nodes at 1,000/s resumed finality in 4.1 s and was normal after 10 s.

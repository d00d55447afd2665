# Admission by a window on unfinalized work

**Status:** In force. The assumed rate now follows [the governed capacity](../consensus/governed-capacity.md), and [full links](../network/full-links.md) lower it.

This replaces the rule of [queue-delay-admission.md](queue-delay-admission.md).

## Problem

A step to 70,000/s on 50 machines gave accepted transfers a p99 of 29 s, against a limit of 6. Here is a step to 60,000/s on 16 nodes
that shared 8 busy cores, by second, with medians over the nodes:

| Second | Admitted | Final | Queue delay, ms | Age of the checkpoint, s | Stride |
|---|---|---|---|---|---|
| 0 | 52,000 | 6,000 | 10 | 0.6 | 1 |
| 1 | 39,000 | 6,000 | 33 | 1.1 | 1 |
| 2 | 55,000 | 0 | 76 | 2.0 | 1 |
| 3 | 47,000 | 0 | 42 | 3.0 | 1 |
| 4 | 28,000 | 0 | 40 | 4.0 | 1 |
| 12 | 26,000 | 5,000 | 40 | 9.2 | 2 |

**The queue delay does not measure the backlog.** Work waits in blocks that are not executed yet, in links and in routers. A controller
that holds the queue delay at its target leaves any amount there. Finality also stops at the onset, so all that is admitted before the first
refusal adds to the p99.

## The mechanism

    window = service rate × (base latency + 1.3 s + 1.2 s)
    limit  = (window − backlog) / 1.2 s, within 0.6 to 1.3 times the service rate

The backlog is the cost of the blocks above the checkpoint, and the service rate is the cost that finality passes per second. The limit is
divided max-min fairly, as before. It deleted the start, target and correction of the queue delay, the tolerated excess time, and the
separate signal for full blocks. It has no fewer constants than the old rule, which was an aim.

## Options, simulated

`TestOverloadIsRefusedAtItsSource` with all nodes slow, as ranges over 8 seeds. Each row adds to the last one that was kept. Consensus changed
between the last rows, so only large differences count. The old rule had a p99 of 4.3 to 7.2 s at about 80%, with its minimum capacity off. The simulator now scales that
capacity to its base load, which makes this a step from 8,000/s to 64,000/s on nodes that execute 32,000/s.

| Variant | First refusal, s | p99, s | Throughput, % | Refusals of other members |
|---|---|---|---|---|
| The window's free part per second | 0.9 to 1.4 | 5.6 to 6.9 | 70 to 79 | 57 to 81 |
| Within 0.4 to 1.25 times a service rate that changes only at commits | 0.9 to 1.3 | 4.2 to 5.0 | 77 to 80 | 26 to 40 |
| Not kept: no such bounds, and pacing over 2.5 s | 0.8 to 1.0 | 4.3 to 8.0 | 80 to 85 | 8 to 26 |
| A lead of 1 s per member, measured in time, and bounds of 0.5 to 1.2 | 0.7 to 0.9 | 4.4 to 5.6 | 80 to 88 | 0 |
| Not kept: a start only once the latency exceeds 2 s | 1.8 to 2.2 | 6.2 to 9.5 | 79 to 86 | 0 to 1 |
| Not kept: an assumed capacity of 50,000/s, not 45,000/s | 0.8 to 1.4 | 5.3 to 8.8 | 79 to 87 | 0 |
| The service rate starts at 0.6 of the assumed capacity | 0.8 to 0.9 | 2.8 to 4.3 | 74 to 83 | 0 to 6 |
| Not kept: up to twice the window while the queue delay is low | 0.9 to 1.6 | 4.6 to 8.7 | 79 to 88 | 0 to 4 |
| **A lead of 1.5 s, bounds of 0.6 to 1.3, and a longer window** | 0.8 to 1.0 | 3.4 to 5.2 | 77 to 83 | 0 |
| **A routing margin under high load** (12 seeds from here on) | 0.8 to 1.2 | 3.1 to 6.0 | 78 to 88 | 0 |
| Not kept: the limit ends below a usage of 0.9, not 0.75 | 0.8 to 1.2 | 4.3 to 7.6 | 81 to 89 | 0 |

The first row oscillated between no limit and the floor every 3 s: one commit freed the whole window, the burst made large blocks, and those
stalled finality again. The last refusals of small members ended when their buckets started with credit. Their own random burst had probably
both started their node's overload and filled its bucket.

## Real nodes

    lindqvist-lab bench --scenario overload --nodes N --rate RATE --duration 20s --accounts 200000

Each cluster and its driver had 8 cores and a RAM disk. The builds alternated three times, before the routing margin. The machine became faster from
the first pair to the last.

| Nodes, step | p99 of the worst region, old | New | Final per second, old | New |
|---|---|---|---|---|
| 16, 80,000/s | 23.3, 12.4, 8.3 | 5.9, **6.1**, 4.4 | 3,000, 27,700, 36,600 | 31,200, 35,700, 38,800 |
| 7, 120,000/s | 17.2, 8.9, 7.9 | 4.4, 3.9, 3.6 | 24,500, 45,200, 60,400 | 47,900, 54,200, 53,800 |
| 16, 40,000/s, about their capacity | 18.7, 4.3, 3.3 | 6.3, 3.6, 3.2 | 14,900, 34,200, 35,900 | 30,100, 35,000, 35,900 |

`byzantine`, `wide-byzantine` and `payroll` refused nothing with either build, in one run each.

On 50 nodes on separate machines, a step to 70,000/s kept 37,000/s with a p99 of 7.7 s. The slowest batches had missed up to five rounds,
because they queued behind their node's shards, and the margin learned only from four omissions in a row. Under a high load the margin now starts 100 ms
higher and grows with every omission.

`burst-40k` on 100 one-core nodes refused 11%, with a p99 of 3.2 s for the rest. The probable cause is that the onset starts a limit, and a load
that close to the capacity keeps the usage above the level that ends it. A higher level cost a second in a true overload.

## What failed or surprised

- **Blocks alone show the backlog too late.** On real nodes an operation took 1 to 3 s to appear in one, and the first refusal came after 4 s.
  A node therefore divides its own pending cost by its share of the load. That is wrong for a payroll file, so it may at most triple what blocks show.
- **No signal tells a sustainable step from an overload within a second.** The queue delay was 12 to 50 ms at about 50,000/s on nodes that carried it, and 32 to 42 ms
  one second into an overload. The first refusal thus rests on an assumed capacity: the required peak per core, for up to two cores.
- **A window for 90,000/s on every machine** is too large. With 50 nodes of one core on separate machines at 60,000/s, a variant that doubled the window had
  a p99 of 10.2 s in the first 10 s, and then 5.6, 5.5 and 3.9 s. It kept 40,000/s, where the old rule kept 16,000/s.
- **Mean block cost times the scheduled block rate** gave 1.7 times the true load while a third of the producers were slow, and caused refusals.
- **Four clusters on one disk** all stalled for over 10 s with no queue delay. The old rule had a p50 of 9 to 29 s there, and the window 2 to 6 s.

## A Byzantine third

The assumed window holds 19 s of 8,000/s, so no stall fills it before the 12 s rule applies. Filler in a third of the blocks can fill it. A member therefore
keeps 1.5 times its usual load until the producers' latest blocks, without the largest third, exceed 10,000/s. That test alone would be too
slow as the start: 17 blocks take 1.7 s. `TestSustainableLoadIsNeverRefused` has stalls of 8 s with and without filler.

## Limits that remain

- Above 10,000/s a stall does cause refusals once the window is full, at 40,000/s after about 3 s.
- A cold step above about 55,000/s per core is refused in part for some seconds, even on faster machines.
- Machines that sustain much less than the assumed capacity get their first refusal late: after 4.2 s in the model at 20,000/s, with a p99 of 5.5 s.
- A node takes its own cores for the signers', until more than a third of the producers report a queue delay of 110 ms. With two-core senders and slow
  signers, 8 simulated seeds had their first refusal after 2.0 to 2.9 s and a p99 of 7.7 to 10.9 s. Without the reports it was 8.9 to 17.5 s.

## A small member's random burst

One simulated overload in 64 refused a transfer of a member that had no part in it. A trace showed ten transfers in 1.2 s, at a mean of 2.5 per second.
That burst tripled the node's estimate of the network's load, started the overload there, lowered its share to an equal one, and filled its bucket.

| Option, 64 seeds | Runs with such a refusal | Mean p99 | Transfers |
|---|---|---|---|
| Unchanged | 1 | 3.62 | 5,909 |
| A member within its share starts with its whole credit | 1 | 3.67 | 5,920 |
| The bucket always holds eight transfers, which also helps the sources | 0 | 4.12 | 5,732 |
| The first eight operations of an overload are admitted, and charged (chosen) | 0 | 3.80 | 5,925 |

The seeds include the one that showed the problem, and one case is too few to measure a rate.

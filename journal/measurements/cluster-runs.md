# From one machine to 400 nodes

On one machine with emulated delay the first working version had a p99 of 1.2 s. On separate machines it missed nearly
every limit, each time for another reason. This entry has those reasons in the order in which they appeared.

The machines were virtual, with AMD EPYC processors whose speed differed by up to a factor of two, behind a software
network that took a third to a half of a core per machine. Unless stated, a figure is one run of 30 to 70 s with 50 nodes
at 8,000 transfers/s. **Most comparisons here are single runs on different machines**, so only large differences mean
anything. docs/performance.md has the full-length runs.

The method that found almost everything was a temporary log line for each block produced, received and accepted, each
certificate and commit, and each step or fsync above 100 ms, merged from all nodes into one line per second. Profiles found
little: they are flat, and no function outside the kernel has more than 6%.

## The first ten seconds: receive windows

The first run had p99 1.9 s from its tenth second on, but refused 5,016 transfers before that. I suspected BBR's bandwidth
estimate on idle connections. `ss -ti` showed a pacing rate of 34 Mbit/s, but `snd_wnd:63488` with `notsent:111352`: the
peer's initial receive window. A connection between a producer and a relay carries a shard only every half minute, so
autotuning takes minutes. `SO_RCVBUF` would turn autotuning off, and is capped by a sysctl. Setting `SO_RCVLOWAT` to 2 MiB and
back enlarges the buffer without either problem.

| | p99 of the first 10 s | Overdue blocks seen by routers |
|---|---|---|
| Default window, two runs | infinite; 3.9 | 569; 622 |
| 2 MiB | 2.75 | 126 |

## Answers that delay votes

Omitted batches clustered on a few producers, those of the largest members. A commit woke hundreds of waiting requests at
once, and Go's scheduler ran the goroutines that read batches and votes after all of them. Separately, every producer sent its
block 25 ms late, because tentative execution was due at the same slot boundary and ran in the same step.

Waiters now wake in groups of eight with a yield between, and execution waits one step when something is ready to send. The
time from slot to publication fell from about 25 to 8 ms. p50 and p99 went from 1.22 and 1.9 s to 0.99 and 1.43 s, but that run
also had 4-core machines in place of 2-core ones, and the two changes were not measured apart.

The gain is larger than 17 ms suggests. When a block takes longer than one slot to arrive, the next slot's producers build on
different parents, and signers wait another slot or two for a lead. On `wan` the longest path has 50 ms to spare.

## Clocks

One cluster had p99 1.9 s even at a quarter of the load, and 300 reorganizations in place of 25. Its clocks differed by 30 to
70 ms, where earlier ones had 10. Routers already aimed at the median of the peers' clocks, but producers used their own. With
both on the median (within 250 ms), the same machines gave 1.3 s in the lead-in, and 22 reorganizations in 65 s.

## The page cache

`pwrite` was 7% of the profile, five times its usual cost per byte: in a virtual machine, each page that the guest has never
touched is a fault on the host. Evicting synced log pages lets the kernel reuse them. With 2 KB transfers, on two sets of
machines, in opposite order:

| | CPU µs per transfer | p50 s |
|---|---|---|
| Kept | 59.7; 56.7 | 1.60; 1.61 |
| Evicted | 52.8; 53.7 | 1.41; 1.50 |

New processes have the same problem with their heaps. A step from nothing to 8,000/s gave 400 fresh nodes a p99 of 3.8 s in
the first 10 s and 1.4 s afterwards; with 2 KB transfers it caused refusals. I did not fix that. The benchmark now raises the
rate in steps during its lead-in.

## One block, 399 requests

Mixed lies at 400 nodes refused 13,811 transfers, although the simulator gave p99 3.2 s with 100. A liar shows a block to one
honest producer, which cites it. Every other node then asked that producer for 1 MB, and its serving limit is 24 MB/s. Its own
blocks stayed orphans for up to 8 s, and 130,000 of 531,000 requests timed out. The simulator's blocks are tiny, so it could
not show this.

| Option | Verdict |
|---|---|
| The holder broadcasts the block again when many ask | Not built: liars could trigger it for every block at every node. |
| Producers stop citing those whose blocks they had to pull | Not built: it departs from "every tip", and punishes a bad uplink. |
| Three seeds per region ask the holder; the others poll members ahead of them in a hash order | Built. No new message, and the holder serves 15 copies. |

In the simulator, where serving is free, polling costs a little: p99 on `wan` went from 3.34 to 3.40 s for `partial-delivery`,
2.79 to 3.44 for `withhold-shards`, 2.29 to 2.60 for `withhold-blocks` and 3.26 to 3.10 for `mixed`, one seed each.

## Full blocks

With 4,000 signatures per block, 16 liars made every node check 12,800 signatures per second, and the cluster finalized 227,674
of 1.5 million transfers. Signatures were half of the profile, already in batches with cached keys. Client-signed traffic needs
1,180 per block with a third of the producers down, so the limit is now 2,048, and the attack costs no more than that
legitimate load. p99 became 3.05 s. With this and the clock correction, mixed lies went from 7.5 s to 5.5 s. My first value was
2,000, which genesis validation refused: the largest batch has 2,001.

## After a long split

With the stall refusal off, nodes fetched the other side's branch at 48 MB/s each while serving as much. Views then took 2 to
4 s and were notarized but not finalized.

| Change, cumulative | Split | Finality resumed after | Peak memory |
|---|---|---|---|
| None | 110 s | 12 s | 2,098 MiB |
| First nomination after a stall capped at 4,000 operations; heap limit of 1,200 MiB | 600 s | 21 s | not recorded |
| Old branches at a quarter of the rate; at most 20,000 waiting requests | 600 s | then stalled for about 60 s | not recorded |

The heap limit made things worse by itself. The largest member's node held up to 50,000 waiting requests of about 20 KB each,
reached the limit, and spent its time collecting: its goroutines were scheduled up to 7 s late for two minutes after everyone
else had recovered.

The stall of 60 s came from merges of 200,000 operations in one chain block, while every router resent the old branch. All three
runs on separate machines therefore missed a limit. The remaining changes were tested only with 16 nodes on one machine, and
together: merge slices of 3,000 operations instead of 6,000, old-branch resends at 64 KiB/s, lower caps on waiting requests, and
a commit loop that waits for the outbox, whose queued commits had taken one node to 2.8 GiB. Two runs then resumed finality in
7.5 and 6.6 s, had normal latency after 240 and 200 s, and peaked at 1,475 and 1,704 MiB.

## The largest member

A request that waits for finality costs about 300 µs on these machines, through TLS, HTTP/2, the outbox, the answer and two
events. At 1,600/s that is half a core on top of the 0.3 that every node needs, and whenever its machine ran out of CPU, that
node refused transfers while all others were fine. Three small changes were made together and not measured apart: the outbox
syncs at most every 10 ms instead of 2 (9% of the profile on loopback), a connection has 250 streams instead of 1,000 (7% on
that node), and a retry reads the member history instead of decoding a block (4% with 2 KB transfers). Bulk requests avoid
most of the rest. The reference runs give the largest members' machines more cores.

## One producer per slot

parameters.md recommends one producer per slot with a lead of 1. With full blocks, on the same machines, one after the other
(p50 and the worst region's p99):

| Scenario | 2 producers, lead 2 | 1 producer, lead 1 |
|---|---|---|
| `steady` | 1.01, 2.02 | 0.69, 2.28 |
| `steady`, without the largest member's region | 1.39 | 1.17 |
| `crash` | 1.28, 2.46 | 1.44, 2.69 |
| `full-blocks` | 1.36, 3.05 | 1.10, 4.12 |
| CPU µs per transfer in `steady` | 44 | 39 |

It is 0.3 s faster when nothing is wrong and slower under faults, which is when the limits are close. It would also need
blocks of 8 MiB. The default stays at two; a network can choose one in genesis, with `consensus.minimum_lead = 1`.

## Alternatives with full blocks

Worst region's p99, one run each:

| Case | Shards | Tree |
|---|---|---|
| 50 nodes, `steady` | about 1.5, with 1.57 bytes received per payload byte | 2.07, with 1.08 |
| A third withhold | 5.67 | 6.17 |
| 2 KB transfers | at most 3.95, but one region had refusals; peak upload 36 MiB/s | 6.92; 47 MiB/s |

On one machine, with 35 nodes at 3,000/s for 60 s and 1% emulated loss, shards gave 1.98 s and the tree 2.33, at equal CPU,
with 1.75 and 1.31 bytes per payload byte and peak uploads of 3.2 and 3.8 MiB/s.

With 100 signers, regional votes gave 1.73 s at 38 µs per transfer, and direct votes gave refusals at 44 µs. Direct votes among
400 signers ran only [in the simulator](../decisions/consensus/vote-dissemination.md).

## Liars on `harsh`

The first run at 400 nodes had 57,154 refusals. The wait for a regional copy of a pulled block was shorter than a round trip
there, so it now scales with round trips beyond 300 ms. Scaling it on every network took `withhold-shards` on `wan` from 3.4 to
5.4 s in the simulator. The second run still had 21,643 refusals, from one stall of 15 to 20 s. The later work is in
[byzantine-latency.md](byzantine-latency.md) and [admission-control.md](../decisions/submission/admission-control.md).

## Every run at 400 nodes

Worst region's p99. None had a violation.

| Scenario | Seed 1, 97f7566 | c1507b0 to d808c68 | Seed 3, d407d2d | Seed 1, 53a4b1c |
|---|---|---|---|---|
| `steady` | 1.39 | 1.37 | 1.34 | 1.41 |
| `crash` | 2.79 | 2.12 | 2.44 | 2.94 |
| `byzantine` | 5.04 | 4.98 | 4.53 | 3.71 |

In the last `crash`, the first 30 s set the figure: its later 10 s intervals were at most 2.23.

`max-size`, `large-signers`, `partition-region`, `power-loss` and `harsh-byzantine` ran between 97f7566 and d407d2d. The reports of
`power-loss` and of the second `harsh-byzantine` were read on the console and not kept. **A run with 1,000 nodes was started, but its
report was lost unread**, and the machine time allotted to these measurements was then used up. Copy each report off the
machines before starting anything else.

## The release on one machine

Several scenarios last ran on separate machines before the final changes to admission control, block pulls and tie-break windows.
They were repeated once on 53a4b1c, with 16 nodes on one machine and no violation. Times are in seconds.

| Scenario | Result |
|---|---|
| `partition-region --recovery 190s`, files in memory | Caught up in 20.7; others' p99 1.43 |
| `partition-split --recovery 130s` | Finality in 2.3; latency normal in 10 |
| `partition-split-roles --recovery 130s` | Finality in 0.9; latency normal in 10 |
| `late-branch` | p99 4.66; 30,156 entries reordered |
| `wide`, 50 nodes at 2,000/s for 90 s | p99 4.23; no red block |

Before that, two short `partition-split` runs and one `power-loss` run shared the machine with overload experiments. The driver fell
4 to 9 s behind its schedule, and both splits missed a limit. Do not run two benchmarks at once when either saturates its cores.

## A false alarm

One run reported thousands of divergences. Its drain had outlasted its time slot, and the checker had read the ledger of the
next run, which used the same hosts, ports and seed. Leave a minute between runs that may end in overload.

# Where a transfer's time goes

**Size.** 50 nodes, all of them producers and signers, at the full load of 8,000 transfers/s, on one machine of 32 cores. That is an eighth of the 400 nodes: no cluster was available, and 50 nodes keep 71% of
this machine busy. Real packets, five regions, links of 1 Gbit/s, files in memory, 45 s, commit be7a84b8. [The script](where-the-time-goes.py) runs the scenario `steady`, and reads each node's metrics, commit times and 100 timelines.

**The limit is 0.31 to 0.35 s,** by the debtor's region. It counts only the links' delays: 10 ms to a producer in the region, the block's way to the signers, and two rounds of votes that each need four of the five regions.

| | Typical | 90% | Slowest 1% | What it waits for |
|---|---|---|---|---|
| **Due until final, s** (474,817 transfers) | **0.74** | | **1.04**, at most 1.49 | 2.2 times the limit |
| Accepted until sent, s (5,000 samples) | 0.11 | 0.23 | 0.33 | The departure for the next suitable slot, of 200 ms |
| Sent until the node has its block, s | 0.20 | 0.34 | 0.41 | The way to the slot's producer and back |
| That block until final, s | 0.36 | 0.57 | 0.63 | Two rounds of votes, and up to one more slot |

| A checkpoint, after the first node has it | Half of the nodes | 90% | The last |
|---|---|---|---|
| Typical checkpoint, s | 0.041 | 0.064 | 0.072 |
| Slowest of up to 60, s | 0.055 | 0.077 | 0.100 |

| Share of a node's time, over 15 s | Median node | 90% | Busiest |
|---|---|---|---|
| Computing, in cores | 0.33 | 0.42 | 0.64 |
| The consensus loop, which every vote passes | 4.2% | 4.9% | 5.1% |
| Sending, of its link | 6.0% | 6.6% | 6.7% |
| Syncing the block and vote logs; the outbox | 0.8%; 0.2% | 1.0%; 0.5% | 1.2%; 1.3% |

The consensus loop is idle for 95% of the time, so the nodes mostly wait: for slots and for other regions. The last cell of each phase is from the design, not from a measurement. A real disk would add its fsyncs.

**Why the last ones are last.** The long tail from 90% to the last node is 8 ms. That node was in South America for 46 of 58 checkpoints and in Africa for 10, the regions with the longest paths.
The slowest 1% of the sampled transfers spent 0.32 s before they were sent, against a typical 0.11 s, and 0.50 s on votes, against 0.36 s.

## The other runs

The tables are from the only one of six runs in which the host took no CPU time from the machine. The runs alternated with release 0.4.0, and the script failed in the first, at a refused listing.

| Build | CPU time lost | Median | p99 | Slowest | Checkpoint at the last node: typical, slowest |
|---|---|---|---|---|---|
| be7a84b8 | 22% | 1.69 | 6.28 | 11.3 | 0.39, 2.67 |
| 0.4.0 | 24% | 1.57 | 10.4 | **18.0** | 0.36, 3.02 |
| be7a84b8 | 19% | 1.21 | 5.14 | 7.52 | 0.12, 0.33 |
| 0.4.0 | 16% | 0.95 | 2.85 | 4.63 | 0.10, 0.25 |
| be7a84b8 | 0% | 0.74 | 1.04 | 1.49 | 0.07, 0.10 |

They do not compare the builds, since the loss differs. They do show the hard case: once the machine has no CPU time to spare, the tail is single nodes that get their checkpoints seconds late, and one run exceeded 12 s without any fault.
Nothing was tuned after this table.

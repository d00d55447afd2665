# The data path of every node

## Problem

A signer that is no party must take at most 0.6 of the CPU time of release 0.3.0, and the largest member 0.4. Seven nodes of two cores must reach 150,000 transfers/s
in one step, and four nodes 300,000/s. **The changes here miss all four.** They remove three regressions and the limits that were not CPU time.

## Changes, each alone

| Change | Found by | Gain |
|---|---|---|
| Shard repair reads a block when it is requested. Each signer had held every decoded block for 8 s. | A heap profile: 148 of 211 MB | Peak memory at 25,000/s: 533 to 373 MiB. Release 0.3.0 takes 362 to 370. |
| [A shared sequence](../decisions/submission/shared-sequence.md) | The blocked operations of the outbox | p99 at 25,000/s: 0.80 to 0.65 s. Median at 150,000/s: 3.9 to 2.0 s. |
| A repair waits 60 ns longer for each byte of the median block above 2 MiB. At the default capacity it does not: an attack also grows blocks, and a fault test failed. | Repair shards were 18 to 46% of the blocks' bytes on a healthy network | With the shared sequence: 0 to 5% at 90,000/s, and 10 to 19% at 150,000/s |
| The heap limit and the block cache follow the [capacity](../decisions/consensus/governed-capacity.md) | A heap at its limit of 1,200 MiB | Not measured alone. The collector had 8% of that node's time. |
| No prefetch for a deferred batch | A profile in an overload | By that profile, an eighth of execution. Nothing otherwise. |

## Result

Release 0.3.0 and commit 3d6ff758 alternated three times under one driver, on an idle AMD EPYC, for 18 s from a cold start. **The ledgers were in memory, so an fsync cost nothing.**
The release had the highest quota weight. No history had a violation. The host was slower during the first pair.

```sh
lindqvist-lab bench --nodes 6 --signers 6 --producers 5 --parties 5 --rate 25000 --network lan --accounts 300000 --duration 12s
lindqvist-lab bench --scenario throughput --rate 90000 --cores-per-node 2 --first-core 10 --accounts 300000 --duration 12s
```

| | Release 0.3.0 | Now | Limit |
|---|---|---|---|
| 25,000/s: signer, µs per transfer above its idle cost | 8.8, 5.7, 5.4 | 8.0, 6.5, 6.5; ratios **0.91, 1.14, 1.20** | 0.6 |
| Busiest node, µs | 29.7, 23.5, 21.9 | 23.8, 20.7, 21.0; ratios **0.80, 0.88, 0.96** | 0.4 |
| p99, s | 0.69, 0.64, 0.68 | 0.69, 0.64, 0.64 | |
| Peak memory, MiB | 344, 347, 345 | 351, 346, 345 | |
| 7 nodes of 2 cores, `wan`, 90,000/s: % refused | 31, 13, 10 | **4.8**, 0, **3.0** | None at 150,000/s |
| 4 nodes on 20 cores, `lan`, 150,000/s: % refused | Not run | **20**, 0, **6.4** | None at 300,000/s |
| `max-size` on real packets, 25 nodes: p99 after the lead-in; in it, s | Not run | 1.41, 1.46, 1.44; 2.48, 2.54, 2.95 | 3; 5 |

The runs without refusals had a p99 of 2.66 s at 90,000/s and 2.02 s at 150,000/s. The signer's rise was not traced; a second hash per memo and more batch signatures are the candidates.
`max-size` has the faster growth that the default capacity has since lost. Its 25 nodes write 400 MB/s, so its misses on one shared disk are probably the disk's. We did not repeat those.

## Remaining distance

These are shares of a signer that is no party, at 25,000/s, from `perf` on a shared Xeon. It took 7.3 µs per transfer. The bounds are estimates.

| Stage | % | Bound, % | What it would take |
|---|---|---|---|
| Execution, of which a third is prefetching | 22 | 8 | A flat account table with undo records. Its prototype gave 0.95. |
| Decoding and hashing operations | 17 | 10 | SHA-256 is 10% already. A detachable memo adds a second hash. |
| Commit and ID index | 11 | 4 | Accounts and IDs are hashed and found again. |
| Scheduler and monitor thread | 10 | | They do not grow with the rate. |
| TLS and sockets | 8 | 5 | A frame's buffer grows in steps, which copies a third of it. |
| Block log | 8 | 5 | One copy into the record, and the kernel's |
| Merkle log | 5 | 4 | Three blocks of SHA-256 per entry |
| Signatures | 5 | 5 | |
| Other | 14 | | |

All bounds together give about 0.65 of today's time, so the limit of 0.6 also needs fewer hashes or several SHA-256 lanes. Executing from the block's bytes, the flat table and the two copies are **not built**:
each gains 1 to 5%, while the waits above cost a factor of two at high rates.

## Limits that remain

- A snapshot follows every 2,097,152 entries at any capacity, so every 14 s at 150,000/s. Nodes derive past snapshot points from stored heights, which lack their epoch's parameters.
- A node serves catch-up at no more than 32 MiB/s, and a datagram path carries at most 400 Mbit/s.
- An emulated link of the lab carries about 56 MB/s. Among four nodes, 300,000/s needs about 46 MB/s on each.

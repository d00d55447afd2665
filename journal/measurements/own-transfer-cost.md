# The cost of a member's own transfers

## Problem

The largest member's node runs out of CPU first. In release 0.3.0 it takes 21 to 24 µs per transfer of the network at 25,000/s, and a node that is no party takes 7.
The limit is 0.4 times that release's cost, and 0.65 times in `steady` with 10 nodes and single requests. **The changes here miss both.**

The plan was to make the batch the unit of the API, the outbox, the router and the history, for an estimated 18 instead of 78 µs per own transfer.

## Profile

These are shares of one node's CPU time before the changes, from `perf` on a shared Xeon at 2.8 GHz, with the ledgers in memory.
Bulk is 6 nodes at 25,000/s, and single is `steady` with 10 nodes. Profiling adds about a fifth to the node's CPU time.

| Stage | Bulk, % | Single, % |
|---|---|---|
| Sealing verifiable memos | 12.8 | 17.2 |
| Sealing other memos | 1.9 | 0.5 |
| Decoding and building operations | 7.0 | 3.2 |
| Outbox: encoding and hashing | 1.8 | 0.8 |
| Outbox: admission, under its mutex | 4.6 | 3.4 |
| Outbox: log, router and resolution | 4.9 | 2.9 |
| Responses | 2.2 | 2.7 |
| Events, of which opening memos is half | 10.2 | 3.4 |
| Member history and its index | 7.1 | 2.3 |
| `net/http`'s HTTP/2 goroutines | 6.0 | 16.1 |
| Scheduler, monitor thread and collector | 10.9 | 16.6 |
| Transport, execution, state and block log | 27.3 | 15.6 |

The plan's estimate was wrong. The outbox, router and history together are 18% in bulk, so removing all of their cost would give 0.82.
The last two rows alone are 38%, and no change to the own path removes most of them.

## Changes, each alone

| Change | Microbenchmark | Share of the node, bulk | Verdict |
|---|---|---|---|
| Fixed-base key agreement | 38 µs per seal; the ladders took 118 in the prototype's run | 12.8 to 4.5% | Kept |
| A creditor decrypts a verifiable memo once, not twice | | Not measured apart; the second decryption was 0.4% with single requests | Kept |
| An ordinary transfer is decoded without reflection | 2.0 to 1.2 µs | 3.4 to 1.6% | Kept |
| [A cache of sealed plaintexts](own-transfer-plaintext-cache.patch) | | Opening: 7.1 to 5.5%. Sealing and the collector: 5.5 to 7.4%. | Rejected |
| Profile-guided optimization, from the bulk profile | | CPU ratios of 0.95 and 1.01 side by side; a third run did not start | Rejected: a build took 6 minutes of CPU time |

**Fixed-base key agreement.** A verifiable memo multiplies the base point and the creditor's key by a new scalar. Both points rarely change, so
`curve25519-voi`'s constant-time tables replace two ladders. The scalar stays unreduced, and a key on the twist or of small order still takes the ladder.
So every envelope is unchanged, which `TestSingleUseKeyEqualsX25519` and the golden vectors check. Each creditor's table takes 40 KiB.
With 400 creditors the tables will miss the CPU's caches, which we have not measured.

**Decoding.** One allocation backs all fields of a flat object without escapes. Everything else, and every error, stays with the library.
A test compares both decoders after every edit of one byte. Memos with escapes, and party data, gain nothing.

**The cache** was to open each own memo zero times, and we expected 2.5%. Side by side, the CPU ratios were 0.96, 1.01 and 1.01, the first on an overloaded machine.
We believe that a memo has left the CPU's caches by its finality, so that a hit costs a large part of a decryption. The entries also enlarge the live heap.

## Not built

| Option | Most that it can gain, bulk | Why not |
|---|---|---|
| One outbox record per batch | 1.1% | Repeats, cancellations and look-ups need an index by ID, and that index is the cost. A request already waits for one signal at a time. |
| One timeline per batch | 1.5% | A batch that is signed again would lose its first times. |
| The router reuses the outbox's hashes | 0.7% | Decoding its own batch is what shows that producers will accept it. |
| Offsets in the member's history | 1.9% | The history must outlast the pruned blocks, so the copy would only be made later. |

## Result

Release 0.3.0 and this build alternated three times on an idle AMD EPYC, with 16 cores for each scenario, 30 s of load, and ledgers in the default directory.
Every history was checked, and nothing was refused. The build also holds every other change since that release.

```sh
lindqvist-lab bench --nodes 6 --signers 5 --producers 5 --rate 25000 --accounts 300000 --network lan --duration 20s --json
lindqvist-lab bench --nodes 10 --accounts 100000 --duration 20s --json
```

| | Release 0.3.0 | Now | Ratio | Limit |
|---|---|---|---|---|
| Bulk, busiest node, µs | 26.0, 23.7, 22.7 | 22.1, 22.4, 21.6 | **0.85, 0.94, 0.95** | 0.4 |
| Single, busiest node, µs | 77.1, 72.9, 67.8 | 65.5, 68.5, 64.7 | **0.85, 0.94, 0.95** | 0.65 |
| Single, median node, µs | 54.5, 51.2, 49.0 | 44.9, 46.4, 43.4 | **0.82, 0.91, 0.89** | 0.65 |
| Single, p99, s | 0.98, 0.98, 0.96 | 0.97, 0.98, 0.97 | | |
| Bulk, p99, s | 0.66, 0.65, 0.64 | **0.82, 0.81, 0.84** | | |
| Bulk, peak memory, MiB | 341, 341, 347 | **541, 525, 532** | | |

We have not found the causes of the last two rows. Producers already took about 490 MiB before these changes, and the node without a role 307.

## Remaining distance

The bound for the largest member is 2.6 µs, from microbenchmarks with fixed records. The profile is now flat: no function of the own path has more than 5%.
The largest remaining items each need another interface or format:

- JSON requests, responses and events take about 10%. A binary prototype gave 0.87.
- Each memo has its own AES key, and the standard library allocates 1 KB for each use of one. That is a seventh of all allocated bytes.
- Single requests spend a third of their time in HTTP/2 goroutines and the runtime. The Go client avoids that by [coalescing](../decisions/api/request-pacing.md).

## The outbox's components

`outbox.Machine` had 152 methods, each of which could reach every field. It now coordinates seven components, listed in `components.go`, that depend on each other in one direction.
It keeps 50 methods, and the largest component has 36. No rule changed.

## The API's services

`api.server` had 262 methods. `services.go` now has five types, each of which embeds the previous one: queries (104 methods), governance (14), revocations (23),
submissions (84) and the server (37). Each file was assigned to one, and eleven methods moved down because a lower type calls them. No behavior changed.
Embedding keeps every call as it was, so it stops only calls upward: a submission can still reach every query. The two largest types need a further split.

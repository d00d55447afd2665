# Snapshots and retention

**Status:** In force. [The archive](archive.md) now limits what pruning deletes.

## Problem

A replay on one core took 73 s for 6.7 million entries, so a day at 8,000/s would take over two hours. Checkpoints commit
to the log only, not to the balances. A snapshot must therefore be attested, and signers can attest only what they hold
byte for byte alike. They have one core, which also votes.

Unless stated, timings are from a machine whose 20 cores had a load average of 80 to 180. CPU times are the more reliable.

## Equal bytes on every node

Only the last option was built. The costs of the others are estimates.

| Option | Cost |
|---|---|
| A Merkle tree over the accounts, in every checkpoint | About 40 hashes per transfer, on the vote path. |
| An incremental multiset hash | Four updates per transfer, and no chunk can be checked alone, so a liar is not identified. |
| Sort a copy of the table | Seconds of CPU and a second copy of 230 MB per snapshot. |
| Make the table's own order canonical | A copy and a SHA-256. |

The table already appended records to 256 shards in ledger order. Only the choice of shard used a per-process secret. It
now uses a public hash, and the slot within the shard keeps the secret one. A member can aim its names at one shard, which
makes that shard's copy longer but no look-up slower.

Commits continue during a snapshot. Each update of a shard that has not been read yet logs its old balance, 16 bytes.
A snapshot of 10 million accounts took 6 to 12 s at a duty cycle of one fifth, and 40 s on a single saturated core. On one
core at 8,000/s the p99 of the 15 s intervals around a snapshot was 1.20, 1.25, 1.19 and 1.22 s.

The duplicate window is 12 GB at peak, too much to rewrite. Its chunks are in ledger order, end at snapshot points, and are
named by hash, so a snapshot writes only the new ones. A node that joined has its predecessors' chunks, and attests the
same next snapshot. The ID index's own files could not serve: their order depends on a secret and on merge timing.

## Snapshots without a certificate

"The first finalized checkpoint after each interval" is not the same block everywhere: a node that misses one finalization,
or catches up in segments, commits at other blocks. The rule is therefore about the chain alone, and the snapshot's block
may never have been finalized directly.

The first plan was to start the core with an older certificate. That is wrong: a notarization from a later view, which the
chain then abandoned, would look like a safety violation and halt the node, and any peer could send one. The core now
ignores notarizations that do not extend the snapshot's block, and produces nothing, until its first finalization.

## Receipts after pruning

An audit path needs sibling hashes from other members' entries.

| Option | Why not |
|---|---|
| Keep the Merkle file | It grows by 3 GB a day, lacks the four lowest levels, and has holes across a gap. |
| Call the proof function per own entry | Four reads of partial blocks each, 3,200 times a second for the largest member. |
| Rebuild the tree over the pruned range, and keep the siblings of own entries | Chosen. One sequential pass, shared nodes stored once, and the root is checked against the certificate before anything is deleted. |

With a third of all entries its own, and a snapshot every minute, a node's CPU went from 3.1 to 4.6 s per 15 s once pruning
began. Its p99 went from 1.17-1.22 s to 1.17-1.38 s, and its memory from 160 to 200-270 MiB. An average member owns one
entry in 200; that case was not measured. Pruning kept up for two retention periods.

The height and Merkle files became segments. Punching holes would have been less code, but bypasses the file system layer
that makes backups consistent.

## Installing in place

Swapping whole directories is simpler, but a node that falls behind its peers' retention would lose its own entries. The
state store instead builds a second ID index, and then replaces the savepoint. The DAG records come after that: the old
state would take them for blocks that it holds, and fail on their bodies. A marker file makes a start finish the job.

## Where the join's time goes

| Phase, 10 million accounts and 30 million entries | First run, machine overloaded | After the changes below, machine nearly idle |
|---|---|---|
| Load the opening balances | 13 s | 5 s |
| Download 750 MB from two honest peers | 39 s | 23 s |
| Install | 46 s | 11 s |
| Reopen and replay | 43 s | 21 s |
| Total; CPU; peak memory | 142 s; 77 s; 895 MiB | 61 s; 56 s; 1,069 MiB |

Most of that difference is the foreign load. The serving nodes' p99 rose from 1.7 to 2.9 s during the first run, while the
load average reached 157, and did not move during the second. The installation was mostly the ID index, which `BenchmarkImport` isolates
(CPU seconds, two runs each, side by side):

| Variant | CPU |
|---|---|
| As during commits | 23.4, 23.5 |
| Larger memtables and later merges, alone (one run, beside 25.0) | 19.0 |
| Copy 64 entries before hashing them, alone | 18.1, 16.0 |
| Both | 11.0, 11.3 |

I expected the merges to dominate. The profile showed 42% in cache misses while a sorted memtable was written, one at a
time behind a long loop body. That fix also speeds up ordinary commits. Requests in flight went from 8 to 12, because a
liar's share of them is lost.

With 7 nodes at 4,000/s, one lying, the history checker found no violation in 329,408 entries around a wipe and a join. It
had to learn one exception: a wiped node's event stream may lack the range that its 410 names.

Still open: an empty node loads the opening balances only to discard them, and fetches none of its member's entries from a gap.

## A wrong guess in the test

The first process test of the fallback never saw a snapshot. The node was 9 s behind, below the 15 s from which it asks for
history, so it fetched blocks by hash, and the peers' last log segment still had them. The test now stays down for longer.

## Runs of the join benchmark

Four signers run on one AMD EPYC machine with emulated `wan` delays, on 20 shared cores. Other work oversubscribed
them at least fourfold in the second and third runs. One signer falsifies every chunk and history response. The load is 8,000 transfers/s with 400-byte memos.

```sh
lindqvist-lab join --data-dir /dev/shm/join   # 23 GB, 10 to 15 minutes
lindqvist-lab join --accounts 1000000 --entries 0 --duration 9m --time-scale 20 --retention 3m
GOMAXPROCS=1 lindqvist-lab join --entries 4000000 --duration 4m30s
```

| Run | Figure | Result |
|---|---|---|
| First | Start to `ready`, at 10 million accounts and 30 million entries (limits: 180 s, 2 GiB) | 61 s, 1,069 MiB; the serving nodes' p99 stayed at 1.07 to 1.14 s |
| Second | Disk without own entries, from minute 5 to 9 | 1,229 to 1,458 MiB with no trend; it grew by 270 MiB a minute before |
| Third | One snapshot of 10 million accounts on one core | 7 s; p99 1.19 to 1.25 s, as before it; no rise in memory |
| Third | Replay of 6.7 million entries on one core | 73 s, 1,059 MiB |

`lindqvist-lab bench` checks the whole history of such a join, given `--merge-depth 20s --max-replay-entries 1000` and a
[fault schedule](../../../docs/development.md#benchmarks) with `wipe` and `restart`.

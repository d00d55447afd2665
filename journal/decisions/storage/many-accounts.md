# 100 million accounts

**Status:** In force.

**Choice.** The size of the account pool is a governed parameter, `genesis` sorts in temporary files, and a start uses every core and replays less.

## The pool

Accounts opened after genesis shared a fixed 512 MiB: 17 million names of 12 bytes, with no warning before the first `NARR`. `account_pool_mib` of protocol version 4 replaces the constant.

- It counts bytes and not accounts, because names have 1 to 64 bytes and the limit protects memory.
- The default stays, since every node must have the memory before the members vote for more.
- The maximum is 4,096. Snapshots need the same shards on all nodes, so the shard of a name is no secret, and colluding members can put the whole pool into one. Its offsets have 32 bits.
  A higher maximum needs shards of several segments. So 100 million accounts fit only with names of up to 23 bytes on average; with 34 bytes, 81 million do.
  Such an aimed shard would also take seconds to copy or to index again, under the table's lock. That was not measured.

## `genesis`

It held a string and a struct per row, to sort them. It now sorts chunks of 32 MiB, and merges them once into a nameless temporary file, from which it hashes and copies.
Requiring sorted input would need no disk, but the ceremony promises a result that is independent of the order of rows.

| Accounts | Release 0.3.0: CPU seconds; MiB | Now |
|---|---|---|
| 10 million, alternating | 76, 92, 82; 1,370 to 1,710 | 37, 48, 43; 230 to 256 |
| 100 million, one run | 14 to 19 GiB, as reported earlier | 393; 256 |

Both wrote the same file for 10 million.

## Restart

An idle node took 46 s. The worst case was not known, because `BenchmarkAverageMember` had failed since the check of the supply was added. It restarts with a cold page cache just before a savepoint,
and showed that the log, not the table, decides: half of the table's size is 22 million transfers.

| One run each, 4 shared cores at load averages of 40 to 80 | 10 million | 100 million |
|---|---|---|
| Shards copied whole, and indexed in parallel after the read | 7.2 s | 98 s |
| Also: indexed during the read; replay on every core, by shard, with the checksums prefetched; a shorter log | 3.0 s | 14 s |

The last three were not measured apart. With 10 million accounts the log is as long as before, so that column shows the first two.
A table above 2 GiB now gets a savepoint after an eighth of its size. By calculation that writes 450 bytes per transfer instead of 110, so smaller tables keep their interval.
A savepoint at each clean stop was rejected: every start should take the recovery path, and a crash needs the same limit.

## Under load

`bench --scenario steady --nodes 4`, with the driver on 8 cores that other work also used. Every history passed the checker. No run reached a snapshot.

| Accounts | Requests | Peak memory, MiB | Latency | The store's start after a kill |
|---|---|---|---|---|
| 10 million | Single | 561 | p99 1.1 s before the kill | 2.0 s |
| 100 million, before the heap's fix, twice | Single | 3,169; 3,060 | **Collapse** after 25 and 12 s, without recovery | 15 and 21 s |
| 100 million, twice | Single | 2,988; 3,217 | **A backlog of up to 57 s** from about second 65 on, with recovery | 25 s |
| 100 million | Bulk | 2,544 | p99 1.09 s, maximum 1.8 s | |

The first guess for the collapse was the shared cores. But the heap's soft limit was what the off-heap arrays leave of 2 GiB, so with this table it stayed a fifth above the live heap, which a
backlog outgrows within the second between two updates. The heap now gets at least a third of the arrays' size, up to the usual 1,200 MiB. That cause was found by reading, not in a profile.

In the later backlog, other work had taken the cores: the benchmark's own use fell from 4 to 2.7 cores, and a profile showed 10% for the collector and 3% for commits. Bulk requests need less than half the CPU, and had no backlog.
A run with single requests on idle cores is still missing. The first start, which parses the opening balances on one goroutine, took 80 to 120 s.

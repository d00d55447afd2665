# The peak rate

**Status:** In force. The rate now follows [the governed capacity](../consensus/governed-capacity.md).

## Problem

`greedy` failed on 50 nodes with about one core each. The others' p99 in the worst region rose from 1.4 s to 2.7 s under tiny transfers and 9 s under
2 KB. Then nodes fell behind, and 34,646 of the others' transfers were refused or left open.

Neither quota limited the member, because both bound a day's storage and allow a large burst:

| Quota | Burst | Used, about |
|---|---|---|
| Entries | 2,000,000 | 830,000 |
| Bytes | 64 MiB at *each* producer, so 3.1 GiB | All members together sent 0.9 GB. Producers refused 32 of 17,600 batches. |

The [earlier measurement](byte-quota.md) missed this: it had 4 producers, a weight of 1 and a twentieth of the rate.

Only the overload control remained, which acts once nodes are saturated, and ignores the slowest third of the producers. The nodes of two regions
received 2.5 to 3.7 bytes per payload byte, against 1.7 elsewhere. Why they did not recover was not traced.

## Options

| Option | Why not |
|---|---|
| A smaller entry bucket | It is a frozen ledger rule. |
| Divide the byte burst among the producers | It does not limit tiny transfers. A payroll file goes to few producers, which would refuse it. |
| A limit per sender and block | Routers take an omission for censorship, so it needs a change of their resends. |
| **A token bucket in the member's node** | Chosen. It changes no message and no ledger rule. |

At the usual weight it admits the 10,000 operations per second for which the entry bucket was sized, or 5 MB/s.

## Measurements

The others' p99 in the worst region, in seconds, from `bench --scenario greedy --nodes 4 --rate 6000 --duration 40s`. The nodes and the driver shared
eight cores on a busy machine, so the runs are only roughly comparable. In the last, those cores were 85 to 99% busy during the greedy phases.

| | Tiny | 2 KB | Rejected | New accounts | Refused or left open |
|---|---|---|---|---|---|
| Before | 17.1 | 24.9 | 20.7 | infinite | 7,449 |
| After | 1.3 | 3.6 | 4.9 | 2.9 | 0 |
| After, again | 2.0 | 2.5 | 2.6 | 1.1 | 0 |

Both runs still miss the limit of 2 s.

## Enforcement by the producers

At first only the member's node applied the rate. A modified node could spend the whole burst at once, and each secondary or relaying node added a
rate of its own. These options were compared by calculation.

| A producer counts | Verdict |
|---|---|
| What each sender puts in its own blocks | It cannot tell a payroll file, which half fills a few producers' blocks, from a flood that fills those of all. |
| What each member has signed, in all blocks | Any producer could throttle a member by replaying its batches. |
| **What each member has signed, in final entries** | Chosen. A replay gets no position, and no message or ledger rule changes. |

The producers' burst is 160 MiB, eight times the node's. After a stall an honest node delivers its whole outbox at once, and refusing that would
delay acknowledged transfers. So a modified node is stopped after about 330,000 operations or 160 MiB, plus what is not final yet, instead
of 2,000,000 or 3.1 GiB. Only a unit test covers this; no load test uses a modified node.

## Limits that remain

- Operations without a position, such as duplicates, count only toward the sender's byte quota.
- The limit also applies while the network has spare capacity.

With the peak rate, 50 nodes on separate machines refused no other member. The others' p99 in the four phases was 1.28, 2.20, 1.65
and 1.55 s.

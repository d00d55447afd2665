# What breaks first as the network ages and grows

**Status:** A measurement of release 0.3.0. It led to [the recovery of own entries](../decisions/storage/own-history-recovery.md), [the archive](../decisions/storage/archive.md), [faster look-ups](../decisions/storage/old-ids.md), [a lasting reference index](../decisions/storage/reference-reindexing.md), [the count of voters](../decisions/governance/lost-members.md) and [100 million accounts](../decisions/storage/many-accounts.md).

Commit 4099572. **[M]** is measured on unchanged programs: 4 to 10 nodes on four cores of a shared machine, mostly in one to three runs.
**[E]** is extrapolated from those runs, from the code or from the documents.

The extrapolations assume transfers of 490 B. A *peak day* is 8,000/s for 24 hours, or 691 million entries. A *year* is 100 billion entries, of which
the largest member has 20 billion and a mean member 500 million. The largest measured ledger had 3 million entries, with durations shortened in genesis, so yearly figures are orders of magnitude.

## In order of onset

A script reproduced each failure.

| Onset [E] | Failure | Design limit? |
|---|---|---|
| Day 2 | A node without a backup cannot pay for hours, later months: `lost-disk-waits-for-whole-ledger` | Yes |
| Weeks | Disks fill, members prune, and nothing warns when the last archive ends: `last-archive-ends-without-warning` | The growth is; the missing warning is not |
| Bursts within a week, steady load within a year | Serial disk reads limit submissions: `old-ids-slow-submissions` | No |
| First new memo key | The node is down for hours or days: `memo-key-rotation-stops-node` | No |
| Years | Lost members end governance: `governance-quorum-ends-without-warning` | The quorum is; the missing warning is not |

## Recovery without a backup

A node that starts empty refuses payments until it has downloaded every member's entries since its member's admission. A new secondary node has the same gap.

- The backfill runs at 14,000 to 18,000 entries/s on `wan`, and 49,000 on `lan` [M].
- On `wan` that is 11 to 13 hours per peak day, and **66 to 81 days after a year** [E].
- Backups avoid this, but each is a full copy. For the largest member without retention, that is 68 TB, or six days at 1 Gbit/s [E].

Fetching only a member's own entries needs a commitment per member, and so a protocol version.

## The ID index and the largest member's history

After the first duplicate window, each new transfer reads two pages of every old ID run, serially.

| Case | Read calls per transfer | Result |
|---|---|---|
| Within the first window [M] | 0 | 20,000 transfers in 1.2 s |
| 4 runs, cached [M] | 9 | 40,000 in 2.9 s |
| 4 runs, uncached, about 50 µs per read [M] | 9 | 40,000 in **20.7 s** |
| Pruning node, 2.9 million own entries, cached [M] | 30 | 20,000 in 2.1 s |
| After a year: typically 8 runs, up to 15 [E] | 16 to 30 | **650 to 1,250 transfers/s** |
| The same at 0.5 ms per read [E] | 16 to 30 | 65 to 125 transfers/s |

The largest member needs 1,600/s at peak [E]. The year's largest merge of ID runs writes 2.5 TB beside its inputs, and a restart abandons it [E].
Positions have 48 bits in that index, which suffices for centuries [E].

## Disk

| Files | Bytes per entry [M] | Peak day [E] | Year [E] | Pruned? |
|---|---|---|---|---|
| `blocks/log` | 498 | 344 GB | 50 TB | Yes |
| `state/ids` | 37 | 26 GB | 3.7 TB | Yes |
| `state/chain`, with few active accounts | 23 | 16 GB | 2.3 TB | Yes |
| Merkle nodes, block index | 6 | 4 GB | 0.6 TB | Yes |
| **Every node** | 564 | **390 GB** | **56 TB** | |
| Largest member's history log | 518 per own entry | 72 GB | 10.4 TB | Never |
| Its index | 64 per own entry | 9 GB | 1.3 TB | Never |
| Its `state/archive`, if it prunes | 189 per own entry | 26 GB | 3.8 TB | Never |

With 30 days of retention, every node holds 4.6 TB. The largest member adds 15 TB a year, and a mean member 0.5 TB [E]. Own entries cannot be deleted, which is a design limit.

**If every member prunes,** an old entry remains only at its two parties, and the backfill cannot use those copies. Then [M]:

- No status warns, and `audit export` from position 0 fails.
- A new secondary node refuses payments.
- A node that was down beyond the retention period pays at first, and stops once its gap leaves the duplicate window.

Archives also disappear without a decision. A node with `retention = "forever"` that starts from a snapshot downloads all entries, and keeps only its own [M].

## Accounts

Names have 12 bytes, and the nodes are nearly idle.

| Step | 10 million [M] | 100 million |
|---|---|---|
| `genesis` | 37 s, 1.7 GiB | 6 to 8 minutes, 14 to 19 GiB [M] |
| First start | 10 s | 79 to 116 s [M] |
| Resident memory | 361 MiB | 3.1 GiB [M] |
| Restart | 4 s | 46 s [M] |
| Snapshot | 5.4 s, 239 MiB | 54 s, 2.3 GiB; 0.8 TB written per peak day [E] |
| Join on loopback | 21 s, 660 MiB | 3.5 minutes, 6 GiB [E] |
| First account listing, owning a quarter | 3.5 s, 120 MiB more | 35 s, 1.2 GiB more [E] |

The starts with 100 million are those of one node, until its API responds. With the ID filters, a loaded node exceeds the stated 4 GiB; plan for 8 to 12 GiB [E].

**100 million accounts can come only from genesis** (or protocol version 1). Later ones share a fixed pool of 512 MiB, which closing an account does not refund.
One member's openings were rejected with `NARR` after 1,751,844 names of 64 bytes, with no status warning or metric for the pool [M].
With 12-byte names, one member gets about 4.3 million and the network 17 million [E]. The in-memory table and the pool are design limits.

## Restart time

| Case | A million own entries [M] | 500 million [E] | 20 billion [E] |
|---|---|---|---|
| Plain | 0.8 to 1.2 s | Set by the accounts | Set by the accounts |
| After a new memo key | 12 to 17 s | About 2 hours | **3 to 4 days** |

The upgrade to 0.3.0 rebuilds the same index before it starts.

## Waiting requests and queries

Nothing broke. The quorum needed the loaded node. All figures are [M].

| Load | Result | Other transfers |
|---|---|---|
| 20,000 submissions with `wait=final` | Final in 0.6 s; 315 MiB | 0.4 s |
| 25,000 waiting look-ups, abandoned twice | 16,000 wait; 661 MiB; no goroutine leak | Get `pending` at once at that node, as documented |
| 20,000 concurrent status queries | 27,000/s | Up to 1.5 s |
| 20,000 concurrent look-ups | 25,000/s | Up to 1.0 s |

## 200 ms per fsync

Nothing broke or was refused, with four signers on `wan` at 2,000/s. Latency at the slow node, in seconds [M]:

| Slow disks | Median | Maximum |
|---|---|---|
| None | 0.5 | 0.8 |
| One | 1.7 | 2.5 |
| One that the quorum needs | 2.3 | 3.2 |
| All | 2.6 | 3.3 |

A restart took 10 to 12 s, and the status never named the disk [M].

## Signers that vanish

With 10 members and 7 signers, three lost signers were replaced in turn, and sampled transfers took at most 0.6 s [M]. The status then said "2 more may fail".
**One more loss left every proposal at 6 of 7 votes for good** [M], because replaced signers remain voting members. With 400 members this takes 134 lost ones, of any role [E].

Once a third of the signers or of the members is gone, no vote can replace them. That is a design limit. The runbook should suspend lost members, and the status should count voters.

## Not measured

A full duplicate window, load on 100 million accounts, files of terabytes, and more than 10 nodes.

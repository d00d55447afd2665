# The archive

**Status:** In force. [Three later fixes](../../bugs/archive-handover.md) tightened its rules.

## Problem

A node either kept 56 TB a year or pruned, and nothing connected one member's pruning to another's. In a network in which every member pruned, a node that was down for longer than
the retention period paid for one more duplicate window, and then refused every payment for good (4 of 4 runs, with no warning at any node). Subscribers made that worse:
only signers and producers still receive other members' memos, so their pruning alone decides whether a memo survives.

[The manual](../../../docs/operations.md#the-archive) has the rules. The design was: files of 2^20 positions, 20 keepers each, and pruning that waits until two thirds of them have confirmed a segment.

## Decisions

Only the last row was chosen by measurement. The other alternatives were rejected on paper.

| Question | Choice | Rejected |
|---|---|---|
| What does pruning do with an unconfirmed range? | It moves the entries to the archive's files, and goes on. Those are deleted once confirmed. | Waiting, as designed. Pruning is sequential, and with a random third of the members down, 52% of the segments have fewer than 14 live keepers (calculated). So would it stall beside release 0.3.0, and for good at history that is already lost. |
| What is a file? | A *chunk*: any range within a segment, of up to 32,768 entries, built in memory and renamed into place. Holdings, claims and confirmations are all sets of ranges. | One file per complete segment. At 10 transfers/s a segment takes 29 hours, during which no keeper has its memos, and a released ledger's oldest segment is incomplete for good. An appended file needs recovery from torn writes and a second index format. Segments by time need proofs of their boundaries, which version 1 cannot give. |
| How is a page verified, and how does a keeper prove it years later? | Every node keeps the Merkle nodes above the segments (6 MB a year), and fetches unknown ones from the top down. | A proof stored in each file. It ends at the ledger size of its time, and a keeper that once started from a snapshot cannot extend it. A flat list of roots cannot be verified while one of them is lost. |
| Does a holder store entries twice? | No. Its whole blocks are its copy, and it writes chunks only when it prunes. | Chunks for everything, which doubles the default's disk use. |
| How does a node know that its blocks are whole? | A file of the ranges that are not, written before such a commit: once per segment at a subscriber. Serving and copying check each entry again. | Reading every entry once more: about 1.5 µs of a holder's 7. The node's role, which changes while the blocks stay. |
| Is a confirmation permanent? | No. Each poll replaces it, and it names the set of members. | A permanent one lets a holder delete on the word of keepers that lost their disks a month ago. Without the set, the keepers before and after a change could each delete on the other's word. |
| How are keepers ranked? | SipHash of the segment and the index, with a fixed key. Nobody chooses either. | SHA-256, for 40 million hashes per year of history at each start. |
| How do tests get small segments? | Two optional fields of genesis. | Deriving the size from the merge depth. Benchmarks shorten that too, and would write hundreds of files a second. With 20 keepers, `"share"` would also be untestable below 21 nodes. |
| What about the times of version 1, which the root does not cover? | Such entries are never downloaded and never deleted. | Downloading them. An honest node would then attest a liar's times in the backfill's vote. |
| How large is a page? | 256 KiB, doubled up to 2 MiB while its transmission takes under half a round trip. | Always 256 KiB, as designed. See below. |

## Measurements

`lindqvist-lab bench --nodes 16 --signers 4 --producers 4 --rate 3000 --submit bulk --duration 300s --accounts 100000 --merge-depth 20s --retention 60s --keepers 4 --segment-entries 16384 --archive SETTING`,
on `wan` and 8 shared cores. A member's share is a quarter here, not a twentieth, and its own memos are an eighth of all, not a two-hundredth.

| Run | Bytes received per payload byte: median plain member; worst node | Archive per plain member |
|---|---|---|
| `"all"`, fixed pages | 1.25; 1.37 | Up to 523 MB |
| `"all"`, adaptive pages | 1.30; 1.53 | 96% or more of the entries, while the load ran |
| `"share"`, fixed pages | 0.56; 1.25 (a signer) | 105 to 181 MB |

The worst node of `"all"` is above the limit of 1.35. The machine's load average was 40 to 125, and every run missed its latency limits and refused 0.4 to 1% of the transfers, so they say nothing about latency.

To separate the machine from the archive, three networks of 10 nodes then ran at once on those cores, at 2,000/s for 130 s. Their latency rose and fell together, but further with the archive.
That is one run, at a load average of up to 116, and the builds differ by other commits too. The cost on a quiet machine is not measured.

| Build | CPU per transfer, mean node | p99 of the worst region | Refused of 290,222 |
|---|---|---|---|
| Before the archive ran (f2172ebf) | 57 µs | 7.2 s | 314 |
| `"all"` | 62 µs | 11.7 s | 814 |
| `"all"` with a retention period of 60 s | 69 µs | Over 1% refused | 1,516 |

With fixed pages, the three nodes of the one region without a holder downloaded only 419,000 to 459,000 of 926,000 entries: one page per round trip is about 1 MB/s. We had assumed that a source
is always near. That is also false for a keeper that refills its share.

An entry takes 599 bytes in a chunk, with its Merkle nodes and index. With 400 members a share is thus 30 bytes per transfer, and a mean member's own entries add about 4.5 (calculated).
The smallest members received 0.23 bytes per payload byte besides the archive, so `"share"` would come to 0.28 with 400 members (calculated).

Pruning with the copy runs at 23,600 entries/s within its fifth of a core (`BenchmarkPruning`, one run at a load average of about 100). A node on `"all"` with a retention period falls behind above that mean rate.

`BenchmarkAge`, for 400 members on `"share"`, under the same load:

| Segments | 10,000 | 100,000 (a year) |
|---|---|---|
| Ranking the keepers, per start or change of the members | 0.12 s | 1.2 s |
| Counting the copies, per poll of all peers | 0.10 s | 1.2 s |
| Selecting what to download, per second | 0.6 ms | 8.8 ms |
| One inventory | 3.3 KB | 33 KB |

Sorting all 400 members for each segment had taken 0.58 and 13.9 s.

## What failed

- A ledger page that began in the archive and ran into lost entries was aborted after its first bytes, and the client repeated it without end. The node now checks the range first.
- An idle ledger's last entry is pruned too, and with it the receipt that ends an export. The receipt of that one entry now comes from the archive.
- A shorter retention period no longer frees a keeper's disk. The test of a full disk failed for that reason, and now uses a node on `"share"` that is no keeper. We rejected deleting a keeper's confirmed
  segments on a full disk: the keepers' disks fill at the same rate, and each would rely on the others.
- The first poll sampled an entry with every inventory, which costs the server several block reads. It also accepted 131,072 ranges from any peer, so a Byzantine third could have made each count take gigabytes.

## Limits

- The figure of 3×10⁻¹⁰ is for a segment without an honest keeper. Faulty keepers alone confirm one segment in 1,100, so its honest keepers must obtain it within the holders' retention periods, confirmed or not.
- A sample shows only that a peer can obtain an entry. One that relays the request, or lacks a small part, passes.
- Faulty keepers can withhold confirmations. Holders then keep those segments, which costs disk space until the members suspend them.

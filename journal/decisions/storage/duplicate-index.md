# The duplicate index

**Status:** In force. The member history now decides [whether an own ID is new](old-ids.md).

## Problem

Every node asks, for every transfer, whether (member, ID) has a position. IDs are random, the answer is almost always
no, and a window of 24 hours at 8,000/s holds 691 million. The budget for a whole transfer is 40 µs of CPU. Measurements
of Pebble from before the design, with 30 million random keys, gave 8 to 12 µs per write, 6 to 28 µs per negative
look-up, and commits of up to 4.6 s.

## Options

| Option | Result |
|---|---|
| Sequence numbers per member | Not built. One lost transfer would block the later ones, and members already have UETRs. |
| A hash table in memory | Not built. 32 bytes per ID are 22 GB per window. |
| Tuned Pebble | Built as `BenchmarkPebble`, and measured below. |
| Hash-ordered runs with Bloom filters in memory | Chosen. |

The index gives up what a general store pays for. It has no log, because the chain log can add the IDs again. It has no
key order, so an entry's hash determines its page and a run needs no page index. Entries never change, so runs merge
only at a ratio of 3, which rewrites an ID once per quadrupling. A fresh ID costs one cache line per run. The hash is
keyed with a secret, since members choose their IDs and could aim them at one page.

## Measurements

    go test ./internal/storage/statestore -run '^$' -benchtime 1x -cpu 2 -timeout 0 -accounts 10000000 \
        -bench AverageMember -transfers 30000000
    go test ./internal/storage/statestore -run '^$' -benchtime 1x -cpu 2 -timeout 0 -accounts 10000000 \
        -bench Pebble -preloaded-ids 27000000 -transfers 3000000

Each transfer looks up its ID and two uniformly random accounts, and 1% also look up an earlier ID, whose position is
checked. A commit has 1,600 transfers and an fsync. The runs alternated, on a virtual disk and an AMD EPYC that other
work kept at a load average of 20 to 160. The generator alone costs 0.09 µs per transfer.

| Runs 1, 2, 3 | Index and account table | Pebble for both |
|---|---|---|
| CPU per transfer, µs | 5.3, 7.7, 6.8 | 83.9, 94.7, 78.1 |
| One commit's look-ups, p99, ms | 11, 27, 21 | 386, 750, 246 |
| One commit's look-ups, maximum, ms | 34, 124, 132 | 663, 1,911, 341 |
| Commit, p99, ms | 14, 26, 23 | 37, 78, 28 |
| Commit, maximum, ms | 68, 146, 115 | 109, 286, 50 |
| Peak resident memory, MiB | 417, 414, 414 | 460, 493, 495 |
| Bytes written per transfer | 317 | 637, 637, 647 |
| Disk, MiB | 3,752 | 1,494 |
| Cold restart, s | 5.8, 11.5, 10.7 | 2.4, 3.4, 1.8 |

The two sides do not do the same work. Pebble starts from 27 million IDs that were loaded in key order and compacted,
and all of its timed transfers run near the final size. Ours averages over the growth from 0 to 30 million, with every
merge and savepoint. Ours also writes the chain log, the Merkle nodes and the member history, which explains its disk use.
The benchmark does not separate the index from the [account table](account-store.md).

## Wrong guesses

- We expected Pebble to cost about 14 µs and to lose through write stalls. That figure was for IDs alone, looked up in
  sorted batches. With the accounts, and with look-ups in execution order, it costs 11 to 16 times as much as ours, and
  about nine tenths of the elapsed time is look-ups.
- No commit of Pebble took seconds here: slow look-ups held it to about 14,000 transfers/s, at which compaction keeps up.
  In the third run its worst commit was shorter than ours. Sorting each block's look-ups would help it, and was not tried.

## What it costs

The filters grow with the window: 12 bits per ID are 989 MiB for a full day at the peak rate. That was only calculated, so
the index was then run at full size, with the commands in [storage](../../../docs/storage.md#the-duplicate-index).
Over 36 hours of IDs, its filters stayed between 1,014 and 1,116 MiB from hour 24 on, and the process peaked at 1,198 MiB.
A fresh ID then took 1.7 to 4.9 µs, with the files in memory, against 0.7 to 1.7 µs in the first four hours.

A start from a snapshot was worse, which the calculation had missed. The import merges 32 memtables of 2^20 - 1 entries.
That is 32 entries short of the size from which a filter had 12 bits instead of 16, and four such runs just fitted the
largest run of 128 Mi entries. After the import, all of those merges started at once, each holding its inputs' filters and its own.

| Import, one run each | Filters afterwards | Peak resident | Page reads per fresh ID |
|---|---|---|---|
| 12 hours; runs up to 128 Mi, 12 bits from 32 Mi | 510 MiB | 1,051 MiB | 0.014 |
| 12 hours; runs up to 96 Mi, 12 bits from 24 Mi | 494 MiB | 811 MiB | 0.042 |
| 24 hours; the same | 988 MiB | 1,298 MiB | 0.084 |

The first row doubles to over 2 GiB for a day; that was not run. The second setting was chosen, and its two constants were
not measured apart. It costs about 670 page reads per second at the peak rate, until the imported runs leave the window.
A node that does not import has the same filters under both settings, in a second run of 30 hours.

A full window together with a large backlog exceeded 2 GiB. These were considered first:

| Option | Verdict |
|---|---|
| A ribbon filter | Saves about 30% by calculation. The backlog needs 70%. |
| Half the bits | About one page read per transfer, by calculation. |
| Drop filters under memory pressure, and read their blocks from the run | Needs a checksum per block, since a flipped bit could hide a duplicate. It also slows a node most when it is behind. |

## A limit on the filters

The filters had no bound. A block of a filter has eight words, and an ID sets one bit in each, so each word is a filter of its
own. Dropping the last word of every block frees an eighth, doubles the false positives and can hide no ID. That works on
stored runs, needs no new format and costs nothing below the limit. Fewer bits at write time would not bound the total, since the
day's rate is not known then. Folding a filter in half has only one step, from 0.4% to about 10% of false positives, by calculation.

These runs are of real nodes with 10 million accounts and a **synthetic window**: 11 filters of 96 MiB with random bits, which
look-ups probe like real ones. Their false positives read empty pages from the page cache, so a real disk costs more.

| A node that is no party, at 40,000/s | Peak resident, MiB | µs per transfer |
|---|---|---|
| Empty window | 414 | 7.2 |
| Full window, no limit | 1,471 | 9.2 |
| Limit of 768 MiB | 1,230 | 10.1, 10.0 |
| The same without huge pages for the filters | 1,230 | 10.9 |

The limit raises page reads from 0.05 to 0.2 per fresh ID, by calculation.

| Five members in a split, with the stall refusal off | Limit, MiB | Peak during the split | Peak after it |
|---|---|---|---|
| 30,000/s for 43 s, heap limit at least 1.5 times the live heap | 896 | 1,903 in its first 20 s | 2,791 |
| 16,000/s for 83 s, 1.2 times the live heap plus the runtime's overhead | 768 | 1,929 in its first 60 s | 2,290 |
| 16,000/s for 43 s, the same, with admission by queue delay | 768 | | 2,024 within 25 s |

**A member with a full outbox thus still exceeds 2 GiB.** Its live heap reached 1 GB, of which over half was the outbox: it
holds each operation in its record, in its signed batch and in the waiting request. Smaller filters would pay for that with a disk
read on most transfers, so the copies are what to remove. [That was done later](../../measurements/fixed-costs.md#memory), and the limit holds.

The old heap limit had a fault that only these runs showed. The runtime counts fragmentation and stacks toward the limit, so
after the backlog a live heap of 410 MiB got a target of 450 MiB, and the collector ran three times per second.

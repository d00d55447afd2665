# Look-ups of new IDs in an old ledger

**Status:** In force.

**Choice.** The member's history alone decides that an own ID is new. Its index has Bloom filters for small runs and one summary file for all large ones.
Both indexes record the latest time of the dated IDs in each run. Other goroutines search them before the outbox's machine and the core ask.

## Problem

A node must not pay an ID that was paid years ago, so the outbox looked up each new ID, and the key of its expiry marker, in every run of the
[duplicate index](duplicate-index.md). A pruning node searched the B-trees of the [member history](member-history.md) too. All of it ran under the outbox's mutex.
With the files evicted from the page cache, 40,000 transfers took 20.7 s at 9 reads each, and a pruning node made 16 to 30. A year of 100 billion entries
extrapolated to 650 to 1,250 transfers/s, below the largest member's peak.

Within the duplicate window, the core probed one filter per run, and runs had at most 96 Mi IDs: 86 runs for a day at 100,000/s. A restart abandoned
every merge, although the year's largest writes 2.5 TB.

## Options for old IDs

The figures are calculated for a year: 100 billion IDs, of which the largest member's history has 20 billion entries with about 46 billion index elements.

| Option | Reads per random ID | Why not |
|---|---|---|
| Keep the filters of old runs | 0.05 | 150 GB of memory, or 15 GB for the largest member's own IDs |
| One run for all old IDs, partitioned by hash | 1 | Filters of 300 MB buffer 200 million IDs, so every node rewrites 3.7 TB every 17 hours. It does not help a pruning node. |
| Two levels of such runs | 2, plus false positives | Above the limit of 2, and the marker's key needs a new hash function, so every stored run must be sorted again. |
| A second ID index of own IDs | 1 | A third LSM tree, which the backfill and the repair would have to feed too |
| **A summary of the history's keys** | **1** | Chosen |

Nearly all submissions are the node's own member's, and the history has every such entry unless it has a gap. So the cost follows the member's own traffic, and
is the same with and without pruning. Its runs are already sorted by a secret hash, so the summary is a merge of sorted streams, with no log and no memtable.

- A run below 32 Mi elements has a filter of 12 bits per element, which is not stored: a start builds it in the background, and searches the B-tree meanwhile.
- A larger run adds the leading 48 bits of its keys to the summary, as differences of about 2 bytes, and frees its filter. By calculation the largest member rewrites the summary twice
  a day: 2 MB/s after a year, and 20 MB/s after ten. A second level would bound that, and was not built.
- An ID and its marker's key get one common index key, so one look-up covers both.
- Each run has the latest time of its own dated IDs. The ledger's rule that an ID cannot execute long before its time would give a bound for free, but not for entries of versions 1 to 3.

Another member's random ID, in a client-signed batch at a node that keeps all history, still costs one read per old run, though in parallel. A summary for those would cost
all nodes 6 MB/s after a year, for a path that pruning nodes refuse anyway. A file's row also searches for equal payments: one more read for each of its one to four content keys.

## The duplicate window

- Each run has the latest ID time of each member, so a new dated ID probes no filter. Dated IDs have a filter of their own, which is the first to shrink.
  Omitting it would let a member with old times cause a read per run even where memory is plentiful.
- A run may have a quarter of the window, and a merge that cannot grow further runs at a ratio of 1. Applied to run sizes, the policy gives 11 runs at 10,000/s and 13 at 100,000/s.
  The filters then cover up to 124% of the window. A merge's filter has only as many bits per ID as its inputs have left.
- *Screening* searches the runs on other goroutines, and stores each absence in a direct-mapped table with the position up to which it holds. The later look-up probes only newer runs.
  A hint in the operation would have changed the interfaces of execution and of the outbox. A lost table entry costs only time. A node's own blocks are not screened.

Random IDs still need 12 bits each: 13 GB for a day at 100,000/s. With less, screening reads up to one page per large run.

## Merges

A merge saves a checkpoint after each 16 MiB: its cursors and its incomplete pages. The output is deterministic, so it continues from there, and rebuilds its filter from the pages that it has.
Segment files per hash range would also free the inputs' space early, but need a second kind of run. A restore drops incomplete merges, since it cannot verify them.

Runs of releases up to 0.3.0 are read as they are, until a merge replaces them. A read-only ledger still writes that format, because release 0.3.0 must open it.

## Measurements

On a shared machine at load averages of 30 to 120. Reads are counted in `TestReadsPerNewIDDoNotGrowWithTheLedgersAge`, whose thresholds are scaled down, so that nearly all keys are in the summary.

| Reads per new ID | 5,000 entries | 50,000 entries |
|---|---|---|
| Own random ID, with and without pruning | 1.00 | 1.00 to 1.01 |
| Dated ID, own or another member's | 0 | 0 |
| Another member's random ID, two runs | 2.4 and 4.2 | 5.3 and 8.0 |
| Of those on the serial path | Below 0.01 | Below 0.01 |

The history's index alone reads 1.013 pages per absent key with 63,000 keys, and 1.007 with 630,000.

| 40,000 transfers after 1.86 million old ones, files evicted, one run each | Seconds | Read calls per transfer |
|---|---|---|
| Release 0.3.0, as reported earlier | 20.7 | 8.9 |
| Now | 5.1 | 0.1 |
| Now, at a pruning node | 2.0 | 0.1 |

That history is still within the filters. With 29 and 58 million IDs in the window, a fresh ID took 8 probes and 2.6 and 3.5 µs without prefetching. After screening it took 0.08 probes and
0.37 and 0.59 µs. The work moves; it does not vanish.

`BenchmarkLargestMember` with 3 million transfers, alternating, took 5.4, 6.0 and 5.3 µs per transfer before, and 6.7, 5.7 and 4.9 after. The noise hides the cost, which a profile puts at about 7%:
5% for the history's filters and 2% for the times. No real full window and no file of terabytes was run.

## Wrong guesses

- The first plan was to partition the duplicate index by hash. That fixes the reads of a node that keeps everything, at a cost to all nodes, and leaves the pruning node's 30 reads.
- One far-future ID from before version 4 raises its run's time for good. The member's dated IDs then cost one read, like random ones.

# The member history as a log with one index

**Status:** In force.

## Problem

The history was a Pebble database with whole entries as values. In profiles of a busy submitter, its compaction took 20 to
26% of the CPU: postings are keyed by account, so every table spans the whole key range, and each compaction rewrote the entries too.
Three more uses were due: listings by status and counterparty, look-ups by reference, and a backfill that inserts entries
*before* the existing ones. One format had to serve all of them.

## Options

| Option | Verdict |
|---|---|
| More keys in Pebble | Not built. It adds three or four keys per entry to the store that was already the largest cost. |
| A log with an index in memory | The earlier prototype: 14 to 23% less CPU on a submitter. Its index grows without a bound and is lost at a restart. |
| A log with its index in Pebble | Not built. It would have been less code, but keeps a skip-list insert per key, a second write-ahead log, and a database that cannot be reopened after a failed write. |
| A back pointer per key in each record | Not built. It cannot seek to a cursor, and a backfill cannot link into it. |
| The ID index's hash runs | They hold one value per key, in no order. |
| **A log with sorted runs of fixed-size elements** | Chosen. |

## Design

- A record has about 8 KiB of entries, and states the range of positions that it covers completely. Ranges never overlap, so
  a record's last position orders it, wherever it is in the log. A backfill thus needs no second format.
- An index element is (key hash, last position, location), and refers to a record, not to an entry. A frequent key such as
  "applied" costs one element per record. The reader filters the decoded record, which also makes hash collisions harmless.
- An entry has one category (kind, status, direction), indexed with and without its counterparty. A wider filter is a union of keys.
  One key per combination of filters would have been 16 per entry instead of 2.
- A run is a B-tree that is written bottom-up in one pass, with only its root in memory. Four runs of a tier merge.
- Postings are stored. A later protocol version has entries whose postings do not follow from their operation alone.
- References are extracted when a record is indexed, and are not in the log. They come from decrypted memos, which must not
  reach the disk, and their definition will change: a new version string rebuilds the index, on a pruned node too.

## Measurements

`BenchmarkHistory` with `-cpu 2`: memos of 430 bytes, one account, 400 counterparties, 100 entries per chain block. The same
loop drove the Pebble history, which indexed only positions and accounts; the log also indexed IDs, categories, counterparties
and one reference. The runs alternated on a shared AMD EPYC machine at a load average of up to 53 on 32 cores.

| 2 million entries | CPU per entry, µs | Written per entry, B | Peak resident memory, MiB |
|---|---|---|---|
| Pebble | 10.4, 9.3, 10.3 | 1,671, 1,642, 1,681 | 135, 136, 135 |
| Log | 6.1, 6.0, 5.7 | 821, 816, 821 | 44, 41, 41 |

One account should be Pebble's best case, since its keys then arrive in order. The effect on a whole node was not measured.

| Entries | ID | Reference | Statement, 20 lines | 20 rejected | 20 of one counterparty | Restart | Peak memory |
|---|---|---|---|---|---|---|---|
| 20,000, one run | 63 µs | 45 µs | 0.15 ms | 1.1 ms | 0.9 ms | 146 ms | 28 MiB |
| 2 million, worst of three | 86 µs | 98 µs | 0.19 ms | 2.6 ms | 3.9 ms | 264 ms | 44 MiB |
| 10 million, one run | 509 µs | 308 µs | 1.1 ms | 4.5 ms | 5.6 ms | 246 ms | 45 MiB |

I expected equal times, since a query reads the same number of records at every size. They grew 4 to 8 times. The likely cause is that the
log drops synced pages from the cache, so that each record of a large history is a disk read; this was not isolated. A page reads its
records one after another, and could overlap them.

## Migration

The identity file was stamped with the build's format whenever it was missing, which would have skipped a conversion. A
missing file now means format 1, and each migration does nothing if the older files are absent. A migration only adds files
before the identity changes, and only removes files after it. Converting and deleting in one step was rejected: after a crash, the old release would
have accepted the directory and found no history. The test cuts the power at every write, on a pruned store, where a rebuild cannot hide a loss.

# Disk errors

**Status:** In force.

## Problem

`TestPowerLossKeepsEveryCommit` failed in over half of its runs with `could not open manifest file "MANIFEST-000001"`. Pebble
v2.1.7 syncs a new manifest's content, creates the marker file that points to it, and only then syncs the directory. A
power loss before that sync can keep the marker without the manifest. The same window exists at each manifest rotation,
so deleting a half-created database would have fixed the test and not the defect.

We then compared our other assumptions with Pebble's source.

| We assumed | Pebble |
|---|---|
| A failed write is returned, or reaches `Fatalf` on the caller's goroutine. | It also panics with the commit mutex held, after which `Close` blocks, and calls `Fatalf` on background goroutines. |
| A failed flush fails later writes. | It retries at once and forever. `Open` waits for that flush. |
| A damaged manifest is an error. | It stops at the first bad record, opens without the tables that the rest lists, and deletes them. |
| A missing marker is an error. | It creates an empty database and replays the write-ahead log into it. |
| Damage to a synced log record is an error. | Only if a later chunk shows that it was synced. Otherwise it is a torn write. |
| A marker is replaced atomically. | It removes the old one before it syncs the directory. |

The third and fourth are the dangerous ones. The member history's progress key is in the write-ahead log, so it would
claim entries whose tables are gone, and a statement would omit them. With our manifest check disabled, 12 of 24
single-bit errors in a manifest lost keys without an error.

## Options

| Option | Result |
|---|---|
| Exit inside `Fatalf` | Was used for two databases. It misses the panics and the retries, and cannot be tested in process. |
| Panic in `Fatalf` and recover | Was used for the third. It works only for a synced commit. |
| Never let Pebble see a failed write | Chosen. |

`pebbledb` wraps the file system. A failed write records its error and blocks that goroutine forever, so the files are
those of a crash at that point. `Open`, `Commit` and `Close` wait for their result or for that error. This costs one
goroutine per commit, and the database's memory until the process exits, which it then does.

Each manifest sync also syncs the directory and replaces a small file with the manifest's size and checksum. `Open`
verifies it. That adds three fsyncs per flush or compaction, in the background. Expiries cannot be derived again, so their
commits also flush to a table. The other databases can lose the end of their log, because they then index it again.

The power-loss test passed 15 of 15 runs afterwards. It crashes before one write in six, in an order that depends on
goroutine scheduling, so `pebbledb`'s own tests crash and fail before every write.

## What real processes showed

`internal/faulttest` fails writes and fsyncs by path, damages one file of each kind, and performs the step that the
node's message gives.

- A query that met a corrupt Merkle file or history table got HTTP 500, and the node kept running. It now stops.
- One message offered two steps, and the outbox step discarded the expiries with the log. Each error now has one step.
- A damaged `identity` file and a missing block store had no step. A damaged table had no path.

A run on a full 64 MiB tmpfs gave the same message and recovery as the injected error.

## Stale answers

A node that was paused for 6 s resumed as `ready`, and answered 404 for a final transfer with `is_current` true. We had
guessed that the age of its status covered a pause, but the first step after it publishes a fresh status. A pause now
counts like a start: the node waits for a later checkpoint. A node that is cut off had the same fault until its stall
timeout, so a checkpoint over 12 s old is no longer current. Refusing submissions at that age instead would turn a slow
view into refusals.

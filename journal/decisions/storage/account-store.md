# The account store

**Status:** In force.

## Problem

A transfer reads two of 10 million accounts and writes both. A reorganization executes 20,000 transfers again, with a
goal of 50 ms, so a read can cost about a microsecond and never a disk access. The goal for a node's memory is 512 MiB.

## Options

| Option | Result |
|---|---|
| Pebble with a 192 MiB cache | Measured. With the ID, a transfer's three look-ups take 62 to 76 µs at the median commit. |
| A Go map | Not built. A string header, its bytes and the value exceed 40 bytes before the map's own overhead, and the collector would scan 10 million pointers. |
| A cache of hot accounts over Pebble | Not built. A payroll file credits cold accounts, so the tail would be Pebble's. |
| Packed records outside the Go heap | Chosen. The same three look-ups take 2.0 to 4.2 µs. |

The figures are the median look-up times of the runs in [the duplicate index](duplicate-index.md), divided by 1,600.
Uniformly random accounts are the worst case for any cache, so traffic with hot accounts would narrow the gap.

A record is 13 bytes plus the name, and its index slot 6 bytes at a load of two thirds: 310 MB for 10 million names of 12
bytes. Outside the heap, the table does not double the collector's target. It has 256 shards, so growing or copying it
locks a 256th at a time.

## Durability

Writing each changed account to a store is what makes Pebble's commit expensive: 11 to 13 ms at the median, against 3 to
7 ms for our whole commit. Instead, the chain log records absolute balances, and a savepoint copies the table shard by
shard while commits continue. The image may thus hold balances that are newer than its head. Replay sets them again,
and the image records the height that replay must reach, so a shorter log is corruption instead of a wrong balance.

A savepoint is due when the log since the last one reaches half of the table's size. Images then cost a constant per
transfer, and a restart a constant per account.

## What it costs

A restart loads the table and replays the log: 5.8 to 11.5 s at its worst point on a loaded machine, against Pebble's 1.8
to 3.4 s. That fits the limit of 30 s for finality after a power loss, but puts the goal of 10 s at risk. More frequent
savepoints would trade written bytes for it. Memory also grows with the number of accounts, which Pebble's would not.

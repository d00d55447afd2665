# Backing up a running node

**Status:** In force.

## Problem

The block store, the state store and the outbox refer to each other and change all the time, so copying their files one
after another gives a mix of instants. Their layouts were also changing, for snapshots and retention.

## Options

Only the last was built; the others were rejected by reasoning, not measurement.

| Option | Verdict |
|---|---|
| Copy only the outbox, and fetch the rest from peers | Loses the member's own entries once peers prune. |
| A checkpoint method in each store | Every new file needs backup code, and an omission shows only at a restore. |
| SIGSTOP during the copy | The pause grows with the data, and a killed backup leaves the node stopped. |
| Hard links and sizes | Array files and recycled Pebble logs can be overwritten in place. |
| A copy-on-write image below the stores | Chosen. It is what SIGKILL leaves, from which every store already recovers. |

The stores write through one `vfs.FS`. An image blocks writes while it opens every file and notes its size, and then
copies a 4 KiB page before the page is overwritten. The pause grows with the number of files; the node logs it as
`write_pause`. It was 1.55 to 1.62 ms for 117 to 126 files, or 13 µs a file. A ledger of terabytes has not been measured.

## Findings

- Closing any descriptor of a file releases the process's POSIX lock on it. Opening every file would have unlocked the
  stores during a backup. Lock files are empty, so the image opens no empty file.
- A restored producer could sign a slot twice. It started at the slot of its own clock, and an old disk lacks its later
  blocks. With a clock 6 s behind, a test repeated 15 slots. A node without a vote log now skips the slots that began
  before its start by its peers' clocks. This assumes that the previous machine's clock was not ahead.
- The first version of that fix also covered intact disks. Removing the check showed that stored headers already did.
- A node that had joined from a snapshot and one with retention restored without any code for their layouts. A backup that
  was older than all peers' history fell back to a snapshot, and kept the member's entries and receipts.
- Expiries after the backup exist only in the lost outbox, so no restore can recover them. [Markers](../payments/expiry-markers.md) keep their repeats from paying.

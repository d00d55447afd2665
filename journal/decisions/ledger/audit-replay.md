# Replaying the log without blocks

**Status:** In force.

## Problem

An audit must recompute every outcome, in memory that does not grow with the ledger. The API serves entries, while the
executor takes blocks of signed batches, and one day's IDs at 8,000 transfers/s are 11 GB.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Execution | A second implementation: independent, but governance and every later rule would exist twice. Exporting blocks: needs a new endpoint and the DAG ordering. | One synthetic block per slot, through the real executor. The supply is counted separately from the entries. |
| Duplicate IDs | A map over the duplicate window: grows with the rate. No check: misses a double payment. | Hash partitions in temporary files, checked one at a time. |
| Certificates | A new endpoint and format. | Any receipt, which already holds the latest certificate and the committee changes. |
| Format | JSON lines as the API sends them: the readable fields would need their own check. | Checksummed binary frames, 120 bytes per entry in the measured ledger. |

Only the chosen options were built, so there are no figures for the others.

## Measurements

A devnet of 4 nodes with 8 accounts and 3,220,006 transfers with short memos, on 8 cores of a shared machine.

| Command | Wall time | CPU time | Peak memory |
|---|---|---|---|
| `lindqvist audit export` | 9.1 s | 23.9 s | 66 MB |
| The same with nothing new, which reads the file again | 1.7 s | 2.9 s | 37 MB |
| `lindqvist audit` | 3.83, 3.69, 3.96 s | 6.8 s | 76 MB |

The replay runs at about 850,000 entries/s, over 100 times the peak load. The export is the slower half at 350,000
entries/s, through the JSON of `/v1/ledger`; see below. An export that was
killed after one second and resumed had the same size as an uninterrupted one, and passed. Ledgers with millions of
accounts were not measured.

## Binary pages for the export

On 10 million entries the export was the slowest command, and it cost the node as much CPU time as the client. A node has
one core, so an audit competed with payments for a minute. `format=binary` sends entries as the export stores them, in pages
of 10,000 instead of 2,000; the two changes were not measured apart. The old and the new command ran alternately against one
node, on a machine with five times more runnable threads than cores.

| Pages | Wall time, s | CPU time of the command, s | CPU time of the node, s |
|---|---|---|---|
| JSON | 81, 94, 85 | 84, 71, 72 | 61, 52, 50 |
| Binary | 19, 24, 19 | 15, 16, 17 | 12, 13, 12 |

Both sides still decode and hash every operation: the node to split blocks into entries, and the command to count them
before it writes.

# CPU per transfer on 16 nodes

## Problem

The limit is 40 µs per transfer and node in `steady` on `lan`, and the first measurements had 49 to 60. The same nodes need
17 µs at 32,000/s in bulk, and 400 nodes need 31. So the excess is not execution. Blocks and votes cost the same at any rate. And each transfer is one waiting HTTP/2 request
and two events at some node, and on 16 nodes each bears a sixteenth of that.

HTTP/2 was about 45% of the profile, with 8.7 context switches per request. pprof accounted for only four fifths of the
process's CPU time. No function outside the kernel has over 3%.

## Method

    lindqvist-lab bench --scenario steady --network lan --duration 45s

Old and new commits ran alternately, three times each, on an otherwise idle machine with 32 cores. Such machines differ by
several percent, so compare only within a row.

| Change | Before, µs | After, µs |
|---|---|---|
| The next three together (86d8eba to 700df23) | 50.0, 49.3, 50.8 | 43.1, 44.5, 44.6 |
| A small heap grows by 96 MiB between collections; resident memory rose from 346 to 422 MiB | 47.5, 44.6, 45.9 | 44.7, 42.6, 43.9 |

The first three were separated only by profiles on a busy machine, in CPU seconds per 160 node seconds:

| Change | Reason | Before | After |
|---|---|---|---|
| The outbox defers the fsync of waiting requests until the router's departure | The router holds the operations until then anyway. | Writer 4.3 | 1.8 to 2.4 |
| A block's accounts are prefetched together | Each look-up was two dependent cache misses. | Core 6.4; commits 3.2 | 3.8 to 6.0; 1.4 to 2.0 |
| The cleartext API buffers its reads | `net/http` reads each HTTP/2 frame with two system calls. | Not separated | |

## What failed or was not tried

| Option | Result |
|---|---|
| Growing the handler's stack before the JSON decoder does | `newstack` went from 2.6% to 1.8% of the profile, and the padding took most of that back. Dropped. |
| One thread per node | The run was invalid: the setting also reached the driver. |
| Profile-guided optimization | Not tried. It recompiles every dependency for each command, which would slow the first `go run` and the tests. |
| Another HTTP/2 server | Not tried. It is the only large item left, but would replace a well-kept library on the port that takes payments. |

## Against the baseline commit

The same method, with `--broadcast-mode tree` for the baseline, whose driver has no lead-in.

| Figure | 8055a27 | 53a4b1c |
|---|---|---|
| CPU on `lan`, µs | 58.7, 57.2, 59.0 | 42.6, 40.6, 43.3 |
| CPU on `wan`, µs | 70.3, 62.8, 61.4 | 50.2, 49.1, 48.0 |
| p99 on `wan`, s | 1.26, 1.18, 1.21 | 1.17, 1.18, 1.19 |
| Resident memory on `lan`, MiB | 365 to 367 | 420 to 422 |

**The limit is still missed, by 2 to 8%.**

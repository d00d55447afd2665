# Capacity

## Problem

Seven nodes of two cores must sustain 90,000 transfers/s on `wan`. They sustained about 55,000/s, and refused at 70,000/s while they used 1.0 to 1.3 cores.
A prototype on the released code had reached 95,000/s. It ran on `lan`, with 12 MiB blocks, and had no strides, no order of rows and no admission by queue delay.

The load generator was not the limit: it used 2.5 to 2.9 of its 16 cores at 90,000/s. Other jobs on the machine were part of it, so the rates
below are from an otherwise idle machine with 32 cores. Files were in memory there, because seven nodes write about 500 MB/s, so **an fsync cost nothing**.

## What limited the rate

1. **The block size.** See [block limits](../decisions/consensus/block-limits.md#limits-that-follow-the-demand).
2. **The order of rows** put [two rounds of finality](../decisions/submission/row-order.md#another-requests-overdraft) into the p99.
3. **The stride.** Producers added an assumed 60 ns per byte to the measured block delay: 270 ms to a measured 170 ms. The stride became 3, so each
   round arrived as a burst of 27 MB. The assumed part is now at most half of the measured one.

| 90,000/s for 18 s, 6 MiB blocks, alternately | Refused | p99, s | Median stride |
|---|---|---|---|
| Assumed spread | 440,000; 1,000; 40,000 | infinite; 2.97; infinite | 3; 2; 3 |
| Bounded spread | 1,900; 0; 0 | 2.76; 2.47; 2.35 | 2; 2; 2 |

The very first run also paid for the virtual machine's untouched memory: 7 µs of system time per transfer instead of 2.

## Result

Commit 74273f6 alternated with release 0.1.0, on 7 nodes of 2 cores, on `wan`, with events. The release ran `burst-60k`, whose lead-in has a lower rate. No run had a violation.

| Build | Offered/s | Main phase, s | p99 of the worst region, s | Refused in the main phase; the lead-in | µs per transfer, mean node |
|---|---|---|---|---|---|
| Release | 60,000 | 20 | 2.12 | 0; 0 | 17.9 |
| Now | 90,000 | 120 | 2.13 | 0; 14,740 | 11.6 |
| Release | 67,500 | 20 | 2.47 | 0; 0 | 17.4 |
| Now | 90,000 | 20 | 2.72 | 3,281; 8,455 | 11.9 |
| Release | 75,000 | 20 | 3.96 | 0; 0 | 18.6 |
| Now | 90,000 | 20 | 2.90 | 602; 56,924 | 12.8 |

The release is faster on the measured machine than its documented 50,000/s, so **the capacity has not doubled**: 90,000/s is 1.33 times its rate, and CPU per transfer is 0.67 of its.
Offered 120,000/s, an earlier commit finalized 113,000/s and refused the rest. On a machine with a load average of 38 to 62, commit 755c6a3 cost 18.6 µs and refused 13% of 90,000/s.

**The lead-in misses its limit**, mostly because blocks [grow too slowly](../decisions/consensus/block-limits.md#what-remains) for a step from nothing to 90,000/s.
Commit 755c6a3 alternated with a variant whose blocks start at 4 MiB:

| Base size | Main phase, s | p99 of the worst region, s | Refused in the main phase; the lead-in |
|---|---|---|---|
| 2 MiB, while the host withheld 426 CPU seconds | 120 | infinite | 129,343; 241,889 |
| 4 MiB | 20 | 2.47 | 0; 5,109 |
| 2 MiB | 120 | 2.72 | 0; 59,400 |
| 4 MiB | 20 | 2.00 | 0; 0 |
| 2 MiB | 20 | 2.64 | 1,423; 35,164 |
| 4 MiB | 20 | 2.59 | 0; 6,985 |

## CPU of a busy member

Builds ran side by side in one network, on a busy machine. Each of four members sends a quarter of the traffic and streams its events. Values are µs per transfer
of the network. Equal nodes differ by about 4%.

| Change | Gain |
|---|---|
| Newest history entries in memory; buckets instead of a map in the history's index; fewer contended accounts | 24.7 to 22.9 together. By profile: 1.0, 0.2 and 0.2, and fewer batch signatures. |
| The heap grows by two seconds of allocation; a memo's prefix is tested with one cipher block | 22.9 to 21.0. By profile, the collector fell from 1.8 to 0.7, and the prefix gained at most 0.1. Peak memory rose from 670 to 990 MiB; the heap limit is unchanged. |
| Client-signed batches are verified in groups, at most every 10 ms | 111 to 103, and 109 to 101, at 6,400/s |
| Lagging streams locate records without the index; counting sort; overlapped ID look-ups | Not measured alone. By profile they could gain 0.3, 0.2 and 0.2. |
| The generator's memos are substrings of one text, and it decodes responses faster | With the client's faster event decoder, 30 to 18 µs in the generator |

A tail of 16 MiB failed when it mattered: near saturation one commit exceeded it, and the stream paid for the copy and for the read. It now holds 48 MiB, but at most 16 chain
blocks, so a small member keeps little.

## What is left

The largest of 16 members, with a fifth of 40,000/s, under `perf`. The bounds are estimates: hashing at 1.2 GB/s, one write to the page cache, and 1 GB/s of JSON.

| Stage | µs per transfer of the network | Bound |
|---|---|---|
| Execution, Merkle log and final state | 2.6 | 1.3 |
| Receiving, decoding and sending blocks | 2.5 | 1.5 |
| JSON and HTTP of requests, responses and events | 4.3 | 0.6 |
| Outbox and router | 3.0 | 0.4 |
| Memos: one encryption, two prefix tests, two decryptions | 1.9 | 0.6 |
| Member history | 1.4 | 0.3 |
| Block log | 0.5 | 0.4 |
| Collector and scheduler | 1.9 | |

No function has more than 5%. A node that is no party stayed at **0.79 to 0.81 of the release** (6.3 to 7.1 µs in three runs in version 1), against a limit of 0.67. SHA-256 is 1.45 µs of it,
and TLS with sockets 1.3.

## Rejected

| Option | Result |
|---|---|
| Twice the step limit, execution window and uncommitted bytes | At 120,000/s, 109,000 to 112,000/s became final, against 113,000 to 114,000/s. |
| Huge pages for the Go heap; `GOGC=400` on a node that is no party | 6.77 and 6.65 µs, against 6.63. |
| Hashing only relayed shards, until a reconstruction fails | Not built: at most 0.4 µs, which misses the limit too, and a Byzantine relay could force a fetch. |
| SHA-256 on several vector lanes; AES without allocation | Not built: about 0.5 µs on every node, and 0.5 on the largest member. We know no maintained library for either, and keep no cryptographic assembly of our own. |

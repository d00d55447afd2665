# Costs that do not depend on the transfer rate

## Problem

The median of 400 nodes spent 28 µs per transfer at 8,000/s, against a limit of 20, and only about 7 of that was marginal. An idle
signer of 100 used 0.048 to 0.054 cores and seemed to store 1.7 GB per day. A node with a full duplicate window and a full outbox
exceeded 2 GiB.

**The idle and memory limits now hold. The CPU limit at 400 nodes does not follow from this work:** its largest item is
signatures, and we rejected both ways of cutting it.

## Method

100 signers, of which 50 produce, ran on `lan` with the builds interleaved in one network. CPU time and context switches are
from `/proc`, and are means over the nodes of a build. Loaded runs add 12 members without a role, and offer 1,500 transfers/s in
batches of two. Other work kept the load average between 80 and 340. The loaded runs were thus short of CPU, which merges
wakeups, so they understate the savings and their absolute values say little.

## An idle signer

Half of its profile was the scheduler and its monitor thread. Each row adds to the one above, in one run with 25 nodes per build.

| Change | Cores | Context switches per second | Kept |
|---|---|---|---|
| Start, with the heartbeat rule below and vector signatures | 0.0358 | 884 | |
| Socket calls that do not wake the monitor thread (`RawSyscall`) | 0.0340 | 774 | No |
| Pebble without its 100 ms compaction timer | 0.0304 | 625 | Yes |
| Core timer of 500 ms while the status is current; transport timer of 250 ms | 0.0257 | 499 | Yes, with 200 ms |

Raw calls gained 1 to 3% under load. They need `unsafe`, and a sleeping monitor thread preempts nothing. The transport's timer
is 200 ms because 250 ms would stretch the heartbeat period.

Two signers used to exchange heartbeats on the block lane and replies to their votes on the control lane. Now a write on any
lane replaces the heartbeat. That was not measured alone.

| Three runs of 30 s | Before (1ea8d76) | After, with other changes |
|---|---|---|
| Idle signer, cores | 0.043, 0.039, 0.036 | 0.031, 0.028, 0.026 |
| Its growth without the vote log, GB per day | -, 0.55, 0.50 | -, 0.42, 0.38 |
| Loaded signer, cores (one run of 15 s) | 0.076 | 0.071 |
| Loaded member without a role | 0.049 | 0.047 |

**Most of the 1.7 GB was an error of measurement.** Almost half was the vote log, which compaction bounds. The window also
began so early that it held twice the idle number of checkpoints, and the script divided by less time than its directory scans spanned.

The real gain is the notarization. When its finalization is committed before the next flush, it is no longer logged, and peers
get the finalization. What remains is mostly one certificate of 4.5 KB per 2 s. The goal of 0.1 GB needs an idle interval of
about 8 s, which would delay readiness and expiry by as much.

## Signatures

A member of 400 checks about 1,250 batch signatures and 670 votes in certificates per second, a third of its CPU time.

| Option | Result |
|---|---|
| The batch equation on eight AVX-512 IFMA lanes | Built in ad9224c and reverted in 350454b. With 125 signatures: 8.6, 7.5 and 6.9 µs each, against 19.0, 16.5 and 15.2 in the library; about 5 µs per transfer, by calculation. It agreed with the library on ZIP-215's edge cases and 139,000 fuzzed inputs. But a ledger of banks should not accept payments on its own field arithmetic. |
| Batches across blocks | Not built. The library takes 20.6 µs at 67 signatures, 19.0 at 125 and 16.2 at 800, so waiting for the slot's other block would save under a tenth. |
| Members without a role check their own batches and a random eighth of the others | Not built: about 6 µs, by calculation, and a forging quorum would still be noticed. But validity would depend on the node, and a member that becomes a signer could vote for a block that it never checked. |
| They check a notarization only when a block needs it | Not built: under 1 µs, by calculation. |
| Votes are batched up to 64 slots from the last certificate, instead of 8 | Kept. The bound was written for views. As slots it was 1.6 s, so every idle round and every stall verified each vote alone. Single votes were 30 to 45% of a starved signer's signature time; the gain was not measured alone. |
| Votes beyond a quorum wait for the batcher's timer | Built and dropped. The simulated overload missed its limits on 12 of 24 seeds with it, 7 with the row above alone, and 5 with neither. |

## What consensus waited for

Votes had their own connection and needed no CPU permit. Reading the path of a certificate still found these waits. Their
effect on latency was not measured separately.

| Wait | Now |
|---|---|
| A relay needed a permit to forward a shard. With two threads there is one, which a 4 MiB block held through its verification. | Shards and small frames need none. The reconstruction does. |
| Block, header and repair requests shared a connection with bodies. | They use the control lane. |
| Signers of different regions that do not produce had no block connection, so a pull began with a dial. | It stays connected. |
| One goroutine served live pulls and history. | Each has its own, with its own rate limits. |
| Every vote waited for the fsync of all accepted bodies, and every commit and own block for that of the vote log. | The logs sync independently, and only a notarize vote follows the blocks. A certificate shares the next vote's fsync. |

Three remain. A notarize vote waits for all earlier bodies, since they share one log. A relay assembles certificates on the
goroutine that executes blocks. And the connection that completes a block reads nothing until that block is verified.

## Memory

Five members at 16,000/s were split for 80 s with the stall refusal off, with a
[synthetic full window](../decisions/storage/duplicate-index.md#a-limit-on-the-filters). The live heap peaked at 1,056 MB, of which the outbox was
over 40%. We had thought that sharing an operation between its record and its signed batch would change memory that requests
are reading. It only takes replacing the record's pointer, since readers keep the old one. That frees 115 to 170 MB. The block
cache also fell from 128 to 96 MiB, about what catch-up admits at once.

| Peak resident memory of the five nodes, MiB | |
|---|---|
| Before, one run | 2,142 to 2,318 |
| After | 1,866 to 1,940; 1,900 to 1,927; 1,892 to 1,940 |

The nodes used 0.50 to 0.65 cores, against 0.46 to 0.50 before. Other changes landed in between, so
the cause is not known. The runs ended about 35 s after the heal, before the history check.

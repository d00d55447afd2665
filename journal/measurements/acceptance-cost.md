# What an acceptance costs its node

## Problem

In `acceptance` at 8,000 transfers/s on 50 nodes with about one core each, the largest member's node fell 25 s behind. It used 101 µs per ledger entry,
against a median of 46. All nodes together missed the block cache 34,550 times, in a run with 764 blocks.

A look-up by ID used the member history only for the member's own operations, so each acceptance read its original from a block.
The block cache holds about 3 s of that load. By reading, a node that lags further decodes a block for most acceptances, and so lags more.
Responses and events also read the transfer and its decision from the history, each with an index query and the decoding of a whole record.

## Decision

Every look-up by ID tries the member history first, which now caches decoded records. A miss decodes 8 KiB, however late the node is.
A larger block cache would only move the lag at which the cost rises.

CPU seconds of one of four nodes, in one profile of 12 s each, at 4,000 transfers/s. That node did not lag. The rows overlap.

| Part | Before | After |
|---|---|---|
| All | 6.97 | 6.45 |
| Reading entries from the history and from blocks | 1.16 | 0.26 |
| The handler of transfers, with its wait for the decision | 1.59 | 1.52 |
| The handler of acceptances | 0.67 | 0.51 |
| Events | 0.86 | 0.48 |
| fsync of record logs | 0.20 | 0.27 |
| The decision index | 0.15 | 0.12 |
| Decryption | 0.14 | 0.16 |

With the cache, the run on 50 nodes still failed: no node reported `syncing`, but one region had 17,723 refusals as `overloaded`, and
7,759 decisions, returns and recalls failed.

## Refused decisions

The other regions' p99 of 11.2 s matches the policy's timeout of 10 s plus two times finality: a busy creditor refused its
own acceptances as it does new payments, so transfers from every region timed out. Such a refusal saves nothing, because every
reservation ends in one entry either way.

| Option | Result |
|---|---|
| The acceptor retries | It would hide the fault in the benchmark, and each retry costs a second. The acceptor still makes one attempt. |
| Admit every decision | A faulty client could fill the outbox with decisions of transfers that are already decided. |
| Admit the decisions of open reservations | Chosen. They are still charged, so the member's new payments are refused in their place. |

Pending decisions also counted as debits of the credited account, because they carry its name and the amount. By reading, that could
make a payment file from a nearly empty account leave one batch at a time. Only kinds that debit count now.

By calculation, quotas were no cause: the scenario runs at the highest quota weight, with a few thousand open reservations.

## One request per decision

Acceptances and refusals now have the `/bulk` and `/concurrent` routes of transfers, and the Go client merges concurrent calls. Reservations
arrive in a burst at each commit, so a group of 5 ms holds most of them. One route for both kinds would have needed a third request type.
A list does not wait for an original that the node lacks, since that would delay its other items. The client repeats such an item alone.

Both changes together, on 5 nodes at 4,000 transfers/s, alternating on cores that other jobs shared. Their load rose from run to run and
decides the p99, so only the CPU time is comparable.

| | CPU per entry, µs | p99 with acceptance, s | Load average after the run |
|---|---|---|---|
| Before | 88.5, 89.4, 90.6 | 1.81, 1.94, 4.24 | 18, 35, 67 |
| After | 76.9, 86.1, 86.3 | 1.94, 2.56, 12.2 | 26, 57, 73 |

I expected more. The profile is flat: the single HTTP/2 requests of the transfers are the largest part, and then come events (7%), the
records of reservations (5%) and finding decisions (3.5%). Merging the reservations' counters per chain block would save an estimated 1.5% and
change the state hash, so it was not built.

One run on 50 nodes and 15 machines at 8,000 transfers/s, with 1 million accounts and other changes:

| | Before the cache | After |
|---|---|---|
| Transfers refused; decisions, returns and recalls that failed | 31,409; 11,153 | 0; 0 |
| p99 with acceptance, against a limit of 3 s | Infinite | 2.67 |
| CPU per entry of the median and of the busiest node, µs | 46, 101 | 36, 77 |

That run still missed three limits, and none was traced. The lead-in had a p99 of 4.11 s, mostly in the first 10 s. Of the blocks, 9% left a tip uncited.
And 26 transfers had no terminal status after a drain of 8 s, which is shorter than the timeout that one in 500 is left to.

A second run, on a later commit and with a main phase of 20 s instead of 40, met every limit: 2.61 s with acceptance, 2.42 s in the lead-in, and 1.97%
of the blocks with an uncited tip, against 2%. The goal of 2 s is missed: a transfer with acceptance needs finality twice.

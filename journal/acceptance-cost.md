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

Each acceptance is still one HTTP request, because there is no bulk route for decisions.

With the cache, the run on 50 nodes still failed: no node reported `syncing`, but one region had 17,723 refusals as `overloaded`, and
7,759 decisions, returns and recalls failed.

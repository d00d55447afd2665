# Fingerprints: equal payments under other IDs

**Status:** In force.

## Problem

Release 0.3.0 knew a payment by its ID. A file that came back under other IDs paid again: with a mistyped reference, with IDs or UETRs added or removed, or as a pacs.004 under a new `MsgId`.
Seven known issues were of this kind, and three more variants were reproduced afterwards. Each earlier fix added a search or a wait for one variant, and read a history
that the member's other node could still extend. One [wait](../../bugs/lagging-node-pays-resent-return.md) made another variant six times as frequent.

## Decision

The node searches its member's history by content through one checkpoint, and signs that checkpoint into the operation. Execution checks the slots after it. No node has to be current, and none waits.
[Equal payments](../../../docs/payment-files.md#equal-payments) has the rules.

| Option | Against it |
|---|---|
| IDs derived from the content, as in 0.1.0 | Equal rows need occurrence numbers, which change when files are split or merged. A stated ID escapes it. |
| Only the node checks, after a wait | No wait reveals a row that a stopped node holds. |
| Only execution checks | Every node would keep 14 days of fingerprints: 10 billion at 8,000 rows per second. |

Before the build, a model of admission and execution with lagging nodes, variants, retries and refusals passed 100,000 random schedules, and failed without either half of the check.
`TestEqualRowsOfLaggingNodesArePaidForOneOrigin` repeats its core on the real store and executor.

## The ledger's index

The design had a second on-disk index like that of the IDs, estimated at 2 µs per row and 45 MB. It would need its own overlay, commit record, snapshot chunks and replay in the audit.
The [keyed state](../ledger/keyed-state.md) has all of that, so the fingerprints are there. An hour at 8,000 rows per second would take about 3 GB in it, so it also has a limit of 2 million, which is 250 s at that rate.
An operation that was checked before the last evicted slot is rejected (`FF01`), never paid unchecked. That one comparison also replaces the design's bound on the expiry.

Eviction is by age across all members. Evicting from the largest member, as for returned totals, fails here: with the index full of other members' old rows, a large file would evict its own first rows and so invalidate its last.
To invalidate another member's row, an attacker must execute 2 million rows while it is in transit, which takes one member 200 s at its peak rate.

The design kept only the last origin of a fingerprint. A deliberate equal payment then hid the one before it from a delayed row. The value also has the last slot of any other origin.

## The node's index

The member's history already had an index of keys from decrypted memos, and rebuilds it when their definition changes. It now also has the content, and not the keyed digest. So one look-up covers every memo key,
and payments from before version 4 need no second mechanism.

- Rows with stated IDs have keys of their own. Otherwise each of a member's identical rows would read all the others of five days.
- The search stops at the latest payment. The `MsgId` is in a second key, so that "at any age" reads no years of a standing order.
- An old payment has no origin. It counts as derived unless its memo has a UETR or its ID is no UUIDv4. So a CSV file with new IDs and old content needs the flag for five days after the activation.
- A row that was signed on version 3 can execute after the activation. The history therefore treats the following `max_lifetime_ms` as old too.
  Execution compares it [by its public fields](../../bugs/row-pending-at-activation.md).
- Pending rows are not searched. That would cover only one node's outbox, and execution rejects the second row anyway. The outbox's check of returns in transit is deleted for the same reason.

A return's digest is its original's position, without a key. The position is public, and a node that lacks a memo key can still return money.

Each of ten mutations, which removed one check or window, made a test fail.

## Cost

Three runs each on a shared AMD EPYC machine with 32 cores and a load average of 36 to 80, so the times are high and noisy.

| Work | Without | With |
|---|---|---|
| A single JSON transfer, before and after the node's check existed (`BenchmarkSubmit/single_http2`) | 100 allocations, 212 to 233 µs of CPU | 99 to 101 allocations, 199 to 241 µs |
| A request of 20,000 new rows until final (`BenchmarkFileRows`) | 0.62 to 0.69 s | 0.87 to 0.89 s |
| Executing a row and evicting another, 100,000 retained (`BenchmarkFingerprints`) | 1.1 to 1.3 µs | 7.4 to 8.0 µs, 11 MiB |
| The same, 2 million retained | | 12 to 16 µs, 215 MiB |
| Searching 200,000 entries for a new row (`BenchmarkCheckTransfer`) | | CSV 13 µs, pacs.008 16 to 18 µs |
| The same for a row that recurs | | 51 to 80 µs |

The design's guesses of 0.7 µs at the node and 2 µs in execution were far too low. The first matches the HMAC alone. I did not profile the rest. A recurring row decodes a whole record of the history, and a random
key copies a tree node in each chain block. Sorted runs per member and block would avoid that copy, but a row with an old checkpoint would then search thousands of them.
If most traffic has fingerprints, this index limits execution to about 70,000 rows per second.

# Keyed state and optional fields in protocol version 2

**Status:** In force.

## Problem

Version 1 has two kinds of state, accounts and consumed IDs. Each has its own overlay, commit record, savepoint image and
snapshot chunk, and its own version in the audit and the test state. Version 2 needs policies, reservations with three
orders, returned totals, log roots and quotas. Built the same way, each would touch the same seven places. A new operation type
already touched 22 files, because its fields and postings were spelled out in switches.

## Options for the state

Only the last was built; the others were rejected by reading the code.

| Option | Against it |
|---|---|
| Pseudo-accounts in the account table | 8-byte values, no deletion, no order. Timeouts need order. |
| A third hash overlay over a key-value store | Ordered scans must merge an unordered overlay with a store that a commit changes concurrently. Snapshots need a second capture mechanism, and execution gains disk reads and errors. |
| Go maps in the summary, copied on write | A copy of every record in each chain block that changes one. |
| Copy-on-write B-trees in the summary | Everything is on the Go heap, and a look-up compares strings. |

With the trees, every chain block has its whole state as an immutable value. A reorganization, a snapshot capture, a query at
a head, the audit and the test state needed no code. Storage appends the block's changes to the commit record and the frames
to the savepoint. Both are empty in version 1, so its bytes are unchanged.

The price is that returned totals are in memory, where the design had them on disk. See [acceptance](acceptance-and-returns.md).

## What it cost the plain transfer

I guessed 30 ns for a look-up in a small tree. With 400 policies and 10,000 open reservations
(`BenchmarkReorganization/reservations=10000`), profiles showed 120 to 280 ns for each of two look-ups:

| Look-up | Share of the benchmark's CPU | Change | Share after it |
|---|---|---|---|
| Is this ID still reserved? | 11% | Ask only if the oldest reservation is older than the duplicate window, which takes a stall of hours. | None |
| Has the credit account a policy? | 8 to 13% | An 8 KB Bloom filter in front of the tree | 0.2% |

The filter saturates near 100,000 accounts with policies, and the look-up then costs what it did.

Seven alternating runs at 4,000 accounts, in ns per transfer, on a shared machine with a load average above 30. The second row
also has the other rules of version 2 (quotas, state hash) and the new prefetch, so it is not this change alone.

| Build | Runs | Median |
|---|---|---|
| Version 1, before | 1,027, 1,037, 930, 1,386, 941, 801, 731 | 941 |
| Version 2 | 954, 1,036, 915, 934, 994, 1,288, 1,142 | 994 |
| Version 2, 10,000 reservations | 1,213, 1,062, 1,058, 930, 1,471, 1,461, 1,230 | 1,213 |

The noise exceeds the difference between the first two rows. The third starts with 10,400 consumed IDs in the test state,
where the others start with none; that look-up has 5 to 9% of its profile.

## Kinds and optional fields

A kind is one row of data (fields, postings, version) and one rule. Postings are data and not functions, so that their buffer
stays on the stack.

Nine packages decode before they know the epoch, so optional fields describe themselves: bit 64 of the kind, or an operation
count of 0 in a batch, announces tagged values. Both are decoding errors in release 0.1.0, and a block of a version 1 epoch
with either is invalid in this build. A field per extension in the struct was rejected because every transfer would pay its
size. A producer's queue follows the committed epoch, which can be ahead of the block being built, so production filters again.

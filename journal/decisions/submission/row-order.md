# Order of a request's rows

**Status:** Replaced by [sequences](sequences.md).

## Problem

A large request goes to several producers at once, and their blocks have no fixed order. In 5 of 18 large files whose first
row funded the others, up to 3,000 rows were rejected with `AM04`, which consumed their IDs. The same race decided which rows
failed when the funds did not suffice. The ledger orders only the operations of one batch.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Send every request one batch at a time | A payroll of 20,000 rows of 2 KB takes about 80 rounds of finality instead of one. |
| Hold a row that debits an account which an earlier row credits | Misses competing debits, and a debit before its credit. A chain of n rows takes n rounds. |
| Predict the outcomes, and group rows that commute | An incoming credit invalidates the prediction. |
| Log each row's dependencies | Changes the log format. The log's order already has them. |
| Send only the rows of contended accounts one batch at a time, and plan again after each commit | Chosen. |

An account is contended unless its final balance covers all its pending debits, or it has no credit in the request and
covers none of its rows. Once the funding row is final, the account is covered, and all remaining rows leave at once. So a
funded file takes two rounds, and a chain within one batch takes one. Only an account that stays underfunded takes a round
per batch.

After a restart the node treats its whole log as one request. A batch from before the restart holds the same rows in the same
order as its replacement, so it does not matter which executes first.

## Cost

`BenchmarkTransferLifecycle` with 20,000 independent rows, on two cores of a busy machine, alternating, in µs per transfer:

| | Release 0.1.0 | With the order and the new life cycle |
|---|---|---|
| First version, with a set of each request's rows | 5.7, 6.1, 6.3 | 7.5, 8.0, 7.5 |
| Without the set, and with preallocated slices | 6.8, 6.4, 4.9 | 6.7, 5.8, 6.1 |

The remaining difference is within the noise. `TestRowsHaveTheOutcomesOfTheirStatedOrder` executes the batches in transit in
reverse order, between restarts. It fails for all 20 seeds without the hold.

## Limits

Separate requests and client-signed batches have no order. A concurrent request can drain an account after rows have left
as independent, and which of them then fail is arbitrary.

## No ledger rule for the order of batches

The plan for protocol version 2 let a batch name an earlier one. Files of 20,000 rows on four nodes, with a load average above
100 on 32 cores, alternating:

| File | The command waits after every request | It waits only while an account is overdrawn |
|---|---|---|
| Independent rows, which never wait | 3.8, 3.1, 2.0 s | 2.4, 1.6, 2.7 s |
| The first row funds all others | 8.0, 5.9, 4.5 s | 2.5, 2.1, 2.5 s |
| It funds all but 602 | 6.7, 6.6, 3.7 s | 1.8, 3.6, 2.8 s |

The guess was that the node's hold made dependent files slow. It was the command, which decided once, from the opening balance,
to wait between all ten requests. It now subtracts what it sends and reads the balance again at each wait. The remaining gap is
within the noise, so the rule was not built. It would need state for batches in snapshots and the audit, and new signatures
whenever a predecessor is signed again. Only an account that stays underfunded through many requests would gain.

## Another request's overdraft

In the benchmark, 0.25% of the transfers overdraw a busy account, so at high rates each such account always had one pending, and was
contended. A repeat of a pending row then held the later rows of its request for a round of finality, and nearly every request needed its own batch.

A debit that alone exceeds the balance cannot take anything from it. Such debits of other requests no longer count, unless the request itself
credits the account or has an uncovered row. The sums are kept per power of 16, so the test needs no list of the debits. An account that only one
row uses is never contended, which spares the look-up of its balance. At 50,000/s, the mean batch grew from 70 operations on 7 nodes to 190 on 4; at
90,000/s on 7 nodes it has 240. The latency was not measured for this change alone.

The alternative was to block rows per account instead of per request. It would have kept the small batches.

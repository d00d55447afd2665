# One sequence for requests that repeat each other's rows

**Status:** In force.

## Problem

At 25,000/s in bulk, the p99 had risen from 0.65 s in release 0.3.0 to 0.82 s. At 150,000/s, four nodes had a median of 4 to 5 s while half of their cores were idle.

We suspected the lower base block limit, the uplink's pacer and the collector. A timeline of one node's metrics showed the cause: `lindqvist_outbox_blocked_operations` was
a quarter to two thirds of the outbox. One in a hundred transfers is a retry. If its first attempt was a pending row of another request, the rows after it [waited for its outcome](sequences.md),
because a batch can follow only one sequence. Those rows were repeated in turn, so the waits formed chains. A request of 300 rows nearly always has a retry.
Release 0.3.0 had waited only if it predicted a shortage of funds.

## Options

| Option | Verdict |
|---|---|
| Send a copy of the repeated row | It could overtake the earlier rows of its own request. |
| Copy those rows too | By calculation, half a request of duplicates for each retry. |
| Wait only for a row with a common account | Half of the traffic uses a few accounts, and the positions would no longer follow the rows. |
| A batch that names several predecessors | It needs no shared order, and is probably the best design. It is a new ledger rule, and was not built. |
| One sequence for all requests, always | One omitted batch would delay all later requests of every client. |
| **The same, only for 5 s after such a retry** | Chosen. No format changes. A request of more than 2,000 rows keeps its own sequence. |

Each batch of a sequence has its own signature, so the requests of one fsync share a batch.

## Measurements

Three alternating runs on an idle AMD EPYC, with ledgers in memory and 18 s of load from a cold start. No history had a violation.
The later commit also [delays repairs](../../measurements/data-path.md), which does not apply to the first and last rows, whose blocks are small.

| | Before | After |
|---|---|---|
| 6 nodes, 25,000/s, `lan`: p99, s | 0.92, 0.80, 0.79 | 0.78, 0.65, 0.64 |
| 7 nodes of 2 cores, 90,000/s: median, s | 3.11, 2.13, 1.85 | 1.64, 1.46, 1.55 |
| The same, % refused | 18, 9, 6 | 4, 5, 4 |
| 4 nodes, 150,000/s: median, s | 3.88, 3.92, 5.37 | 1.97, 1.87, 2.03 |
| The same, % refused | 12, 13, 20 | **14, 14**, 10 |
| `byzantine` in bulk, 7 nodes, 16,000/s: p99, s | 2.29, 2.07, 2.16 | **2.50**, 1.84, 1.97 |

## The cost

While it shares a sequence, a node's requests wait for its slowest earlier batch. On a machine that was overloaded several times, about half of all operations
passed through the ledger's buffer, where each is copied, decoded again and stored a second time. Execution then cost about four times as much per final transfer as in release 0.3.0
beside it, reorganizations included. We did not measure the earlier commit there.

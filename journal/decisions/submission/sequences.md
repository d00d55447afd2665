# Sequences

**Status:** In force. Requests that repeat each other's rows now [share a sequence](shared-sequence.md).

It supersedes [the order of a request's rows](row-order.md). Packages: `core/ledger`, `replica/outbox`, `core/submission`, `paymentfile`.

## Problem

The ledger ordered only the operations of one batch. So the node predicted from its balances which rows of a request commute, sent those at once, and sent
the others one batch per finality. Three known issues followed:

- `bulk-row-overtaken`: a client-signed debit, or one through the member's other node, voided the prediction.
- `cut-off-primary-blocks-secondary-debits`: the announcements that narrowed the first issue held a secondary's payments until they expired.
- `unfunded-rows-are-rejected-slowly`: 20,000 rows without funds took over 12 s.

The file command had a second copy of the prediction, for the order between its requests.

## Options

| Question | Option | Verdict |
|---|---|---|
| An early batch | Skip it, and let the node resend it | Four times the rounds and bytes in the design's model. It remains the behavior at every limit. |
| | Buffer it in the keyed state | Chosen. |
| When it resumes | At the start of the next chain block, as designed | Not built. It costs a chain block more, and every early batch must pass through the state. |
| | At the end of the chain block that makes it due | Chosen. |
| What a batch states | Its first row, as designed | Not built. A batch that is signed again omits expired and cancelled rows, which would shift every later number. |
| | Its index | Chosen. |
| Stored form of a resumed batch | A reference to its block | Not built. Pruning can delete that block first. |
| | A copy in the chain record | Chosen. It is decoded only if one of its entries is read. |
| A sequence that the ledger has lost | Send the remaining rows under a new ID, as designed | Built, and [failed under test](../../bugs/sequence-resends.md): two nodes restarted each other's sequences, and a request took 24.7 s. |
| | Mark the first open batch as due | Chosen. |

The router resends a batch only until it is in a final block. The outbox resends one that the ledger has deferred and dropped, and only once it is the first open
batch, since the ledger would otherwise drop it again.

A request that fits one small batch needs no sequence. Several share one signature, so that a stream of two-row requests costs no more than single transfers.

On version 3 the node sends one batch per finality, whatever the balances. Keeping the prediction for that version would have kept all of its code.

## The row that `after` names

A request followed only that row, whose outcome was taken to imply those of the rows before it. Tests showed three ways in which it comes first: a cancellation, and a last
row that repeats a final or a pending transfer. An early expiry has the same effect.

| Option | Verdict, by reasoning |
|---|---|
| Copy the earlier request's pending rows into the later one | Quadratic memory for a chain of small requests. |
| Link each record to its predecessors | It retains resolved records, and an ID that is already final has no record. |
| Unless the request joins that row's sequence, wait for every ordered row that was admitted earlier | Chosen. It needs a counter, and one scan of the outbox per step while a request waits. It can wait one finality for an unrelated request. |

No rule of one node helps after a failover: the other node sees the cancellation or expiry, but not the pending rows before it. Such an ID therefore gets
`unknown_preceding_id`, on which the file command already waits for its earlier requests.

## Measurements

`bench --scenario payroll --nodes 10 --accounts 200000 --duration 25s`, with emulated delay on 32 idle cores, alternating with release 0.3.0. Seconds for the
file of 20,000 rows. No history had a violation.

| Build | This build | 0.3.0 in the same run |
|---|---|---|
| First version | 2.88, 3.06, 3.14 | 2.75, 2.41, 2.23 |
| With copies of repeated single transfers | 2.43, 2.67, 2.41 | 2.29, 2.15, 2.17 |

In the second run, the lead-in's p99 was 0.94 to 0.97 s against 0.96 to 0.97 s, and the CPU per transfer 52 to 57 µs against 52 to 56 µs.

The first guesses for the loss were the smaller batches and the uplink's pacing. A trace of the router showed 0.3 MB leaving at once, and the rest 390 ms later:
the later rows waited for a row that repeated a pending transfer. The request now sends its own copy of such a transfer, unless that belongs to another ordered request.
The time from the acknowledgment to the last send fell from 0.3 to 0.8 s to 0.05 s.

The remaining 0.1 to 0.5 s lie after the last send, and are not traced. The builds differ by all of version 4 and by the pacing, so this is not the cost of sequences alone.

The three reproducers passed once each on a loaded machine. The 20,000 unfunded rows were rejected 3.3 s after their acknowledgment.

## Review

A second reader (a model) found three defects, and reproduced each with a test.

| Defect | Fix | Test |
|---|---|---|
| A producer charged rejections by the outcomes of its own block, where an early batch is only deferred. Its rejected rows cost 190 bytes instead of 1,520. | `Diff.Buffered` names the copy that entered the buffer. Its producer keeps the sender until the batch leaves. | `TestRejectedRowsOfABufferedBatchAreChargedOnce` |
| The metric of unpositioned bytes exempted any batch with a buffered index, again in each chain block. A producer could replay the buffer unnoticed. | Only that copy is exempt. | `TestReplaysOfAnEarlyBatchCountAsUnpositioned` |
| The outbox skips commits before a proven epoch, but the router does not. Neither resent a batch that was deferred there and dropped: 2 of 40 rows executed. | After skipped commits, every open batch counts as deferred. | `TestBatchThatWasDeferredBeforeTheProvenEpochIsResent` |

Two simpler charges were rejected. If every producer charged the signer of a resumed batch, the cost would multiply by the number of producers. The existing map of senders
forgets a batch after 12 s, and a batch can wait longer.

No defect was found in `IsDue`. Its statement stays true once it is true, since entries are permanent and a late payment only expires. So a replay cannot reorder rows, and a false
statement reorders only its signer's.

Two observations were not tested or changed. Due batches resume in the order of member indexes, so beyond 40,000 rows in one chain block, later members wait. A batch that waits
across chain blocks and then gets no positions is missing from the metric.

## Limits

- If a last row repeats a final transfer, only the node that has its request knows the rows before it. The file command names only a row in transit.
  This is no wrong answer: the request does execute after the named row. Refusing every final ID would break the ordinary case, so the manual asks for the last new row.
- A row that needs an approval is refused, so no sequence holds its position. The node still reads balances to decide which later rows it refuses too.

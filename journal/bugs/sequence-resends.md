# Large ordered requests were sent up to seven times

## Problem

A tester (a model) sent ordered bulk requests of 20,000 rows to devnets of five members and a secondary node, in 20 runs with kills, pauses, stalls, epochs,
cancellations and expiries. Every row executed in its stated order. But two runs with 300 ms between regions missed the limit of 12 s:

| Run | Until the last row ended | Resent batches |
|---|---|---|
| Memos of 2 KB, sent to the primary and the secondary at once | 24.7 s | 1,456 at the primary |
| Memos of 15 bytes, and the sender paused for 33 s | 16.4 s after the pause | 1,505 |

The code had three causes, and each has a test that failed:

1. **The buffer kept the first arrivals.** A request of 40 MB exceeds its member's 16 MiB. Its last batches filled the buffer, so the ledger dropped those that were
   needed next, even if their predecessor was later in the same chain block.
2. **A full buffer prevented a new sequence,** because both shared one pool. The batches of an abandoned sequence stay for 30 s.
3. **The node restarted the whole sequence under a new ID** whenever its first rows had ended through another copy. The copies under the old ID were still in transit and ended
   more rows, which caused the next restart.

## Fix

- A chain block keeps its early batches in memory, executes those that become due, and stores only the remainder.
- In a full buffer, the member's batches that are due first evict those that are due last. That takes one sort for each member and chain block. A search
  for each arriving batch was not built: 2,048 batches in a block and as many in the buffer would cost 4 million steps.
- Sequences have their own pool.
- The restart is deleted. The node marks its first open batch with `IsDue`, and the ledger executes that at once. The mark stays true forever, so a replay is harmless.

Seconds from the acknowledgment until the last row ended, with the resent batches in parentheses. Each request has 20,000 rows with memos of 2 KB. The machine's load
was 27 to 53 on 32 cores before the fix, and 47 to 68 afterwards. The four changes were measured only together.

| Requests | Before | After | After, with a buffer of 192 MiB instead of 64 |
|---|---|---|---|
| One | 4.0 (0), 5.7 (9) | 7.5 (26), 4.2 (0) | 5.6 (0), 3.8 (0) |
| The same at two nodes | 13.4 (1,047), 13.0 (1,006) | 9.7 (61), 6.7 (307) | 6.1 (4), 7.1 (5) |
| Two at one node | 18.9 (1,989), 15.8 (1,673) | 5.2 (0), 5.2 (0) | 5.4 (0), 4.8 (0) |
| One each of three members | 19.7 (1,566) | 8.3 (249) | 8.2 (0) |

The larger buffer avoids nearly all resends, but it was clearly faster in only two of seven runs, and members could make every node hold 128 MiB more. So the size is unchanged.

One more change comes from reading, and was not reproduced. The router could receive a resend before the commit that caused it, sign it to the same bytes, and discard it as a repeat.
It now applies its queued commits first.

## Tests

`TestFullBufferKeepsTheBatchesThatAreDueFirst`, `TestBatchesOfOneChainBlockNeedNoBuffer`, `TestAbandonedSequenceDoesNotBlockTheNext`,
`TestRowsThatAnotherNodeHasEndedCauseNoResendOfBufferedBatches` and `TestDueBatchSkipsTheEarlierIndexes`.

# Remittances on a small and a large ledger

## Problem

The features had been timed one by one, in process, and mostly on the newest entries. Those are in every cache, while a bank returns old payments.

## Method

```sh
lindqvist-lab devnet --nodes 4 --quota-weight 1000 --data-dir "$PWD/large" &
go test ./internal/tools/cli/clientcommands -run '^$' -bench Remittances -benchtime 7x -timeout 0 -devnet "$PWD/large" -entries 10000000
```

The benchmark fills real nodes with one member's transfers, and then takes random originals, references and cursors. The small ledger starts
with 20,000 transfers and 40 added accounts, and the run adds about 200,000 entries. The large one has 10 million and 20,000.

Each value is the median in ms of 21 calls for a single write, and of 7 otherwise, on cores that other jobs shared. A single write is timed until the
node has stored it, and a list until all of it is final. The command runs in the benchmark's process; starting the program adds about 16 ms.

| Feature | Small: HTTP; client; command | Large: the same |
|---|---|---|
| Plain transfer, for comparison | 1.6; 1.7; 2.8 | 1.7; 1.7; 2.7 |
| Transfer with `payment` | 1.8; 1.9; 3.3 | 1.8; 1.9; 3.6 |
| Acceptance | 1.7; 1.6; 2.8 | 1.6; 1.7; 2.9 |
| Refusal | 1.8; 1.7; 2.9 | 1.8; 1.9; 2.9 |
| Return | 1.9; 1.9; 2.9 | 5.8; 5.1; 7.9 |
| Recall | 2.0; 2.1; 3.1 | 6.5; 5.6; 7.9 |
| 2,000 acceptances | 488; 507; 449 | 480; 352; 285 |
| pacs.008 in, with its pacs.002 | 2.3; 2.4; 6.1 | 2.4; 2.5; 5.9 |
| pacs.004 in | 2.9; 3.0; 6.7 | 6.0; 6.3; 10 |
| camt.056 in | 2.8; 3.1; 6.6 | 6.8; 8.5; 11 |
| pacs.008 with 2,000 transfers | 584; 631; 778 | 575; 593; 765 |
| pacs.004 with 2,000 returns | 1,164; 1,178; 1,808 | 3,195; 3,751; 4,422 |
| pacs.008 out | 0.7; 0.8; 3.0 | 1.3; 1.9; 5.3 |
| camt.053 with 2,000 entries that have party data | 111; 87; 95 | 125; 109; 102 |
| Search by `EndToEndId` | 1.2; 1.1; 1.9 | 1.4; 2.2; 3.1 |
| New token | 5.4; 5.5; 6.3 | 5.4; 5.6; 7.2 |
| Transfer under a daily limit | 4.0; 4.0; 5.3 | 3.7; 4.1; 5.1 |
| Approval | 3.6; 3.9; 5.1 | 3.9; 4.4; 5.5 |
| Approved transfer | 3.8; 4.2; 5.6 | 4.4; 5.1; 5.9 |
| 20 accounts | 0.6; 0.7; 2.2 | 1.0; 0.7; 2.0 |
| 20 positions | 0.7; 1.0; 2.3 | 2.3; 2.0; 3.0 |
| 20 transfers | 2.1; 2.1; 3.5 | 2.0; 2.4; 4.2 |
| The same, with a status that 1 in 1,000 has | 2.0; 2.3; 3.4 | 3.7; 3.8; 5.0 |
| The same, with such a counterparty | 1.8; 2.5; 4.2 | 3.5; 3.5; 3.1 |
| 20 reserved transfers | 1.8; 1.9; 2.9 | 1.5; 2.4; 2.6 |

By hand on the large ledger, once each: `transfer reserved` listed 25,000 reservations in 1.9 s, `transfer accept` settled them in 2.5 s, and a camt.053
streamed 400,000 entries in 10 s.

My first table showed 10 ms for every single write. That is the node's minimum interval between fsyncs, so the benchmark now pauses between calls.

## The worst gap: the proof of a return

The Merkle file lacks the four lowest levels, so a proof decodes the block of its original. It did that once per level, and again when the
sender waited for the result. A file's originals came in no order, so the block cache did not help, and only 16 returns shared an fsync.

| Option | Result |
|---|---|
| Store every leaf | It removes the block read, but adds 32 B to each entry on every node, for a rare operation. |
| Decode a part of the block | Batches have no length prefix, so every operation before the original is still parsed. |
| Take the neighbors from the member history | It works only in this benchmark, where one member has all entries. |
| Cache groups of 16 leaves, share concurrent reads of a block, and send 64 returns at once by position | Chosen. These were measured only together. |

| pacs.004 with 2,000 returns, s | Small | Large |
|---|---|---|
| Before, median of 3 | 2.7; 2.7; 3.3 | 10.1; 9.3; 12.8 |
| After | 1.2; 1.2; 1.8 | 3.2; 3.8; 4.4 |

What remains is one decoding of each block that holds an original, which is 47% of the node's CPU time. Here that is nearly every block of the ledger.

## What still grows

A rare filter and a position take 1.5 to 3 times as long on the large ledger. With 400 calls each over HTTP, the rare status took 2.4 and 5.8 ms, the rare
counterparty 2.2 and 3.5, and positions 1.1 and 1.6. Of a rare page, 63% is reading and decoding one record per row. The rest is mostly one
search in each run of the index, whose number grows with the logarithm of the history. A filter per run would not help, since a rare status is in every run.

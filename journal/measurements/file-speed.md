# The speed of payment files and statements

## Problem

With 100,000 rows, a pacs.008 file and its rerun each took about 15 s, and their statement 4 to 5 s. Short benchmarks had hidden that, because `bench` sends no ISO 20022 memos.
[file-speed.py](file-speed.py) times the commands against a devnet of four nodes.

## Changes, each with its share of the profile

The shares are of one process's CPU time, on a busy machine. The changes were not timed one by one.

| Change | Profile before | After |
|---|---|---|
| A rerun gets 150 operations from each `/v1/transfers/known`, not one per request | The node took 200 µs per row. A third was the scan for a timeline, which a file never reads. | 14 to 19 µs |
| Memos of the ordinary form are decoded and encoded without the JSON library | JSON, with that of requests, was 29% of the node and 31% of the command, for a pacs.008 | 19% and 8% |
| Transactions of the ordinary form are read without `encoding/xml` | The parser was 40% of a rerun's command | 22% |
| CSV cells are escaped without a regular expression | 63% of the statement command | 7% |
| Entries of a camt.053 are written without `encoding/xml`, on two cores if one is idle | The library was 29% of the node | |
| [Protobuf](../decisions/api/protobuf.md) for requests, look-ups and statements | JSON was 27% of the command, for CSV | 17% with the sizes of requests |
| The statement command writes a page while it reads the next. A file's table is formatted during its report. | | |
| The origin of a reference is derived once, not per row | 8.5% of a CSV rerun's command | |

Both hand-written decoders take a strict subset, and leave all other input and every error to the library. Tests compare them with the library after every
edit of one byte, and so do fuzz tests. That matters because all nodes of a member must compute one fingerprint from a memo.

No rule changed. A row is still checked for equal payments before the file starts, again on submission, and again when its request is repeated to wait.
Those three passes are most of the node's remaining time. An ID whose look-up would fail gets no operation in the list, so its own look-up reports the error.

## Result

Seconds, from alternating runs on 16 cores of an AMD EPYC. Files of 100 rows take 0.1 to 1.0 s before and after, which is the wait for finality.

| 100,000 rows | Before | After | Limit |
|---|---|---|---|
| CSV | 7.9, 7.8, 7.3 | **6.6, 6.2, 6.2** | 4 |
| pacs.008 | 18.5, 16.3, 15.4 | **11.8, 11.0, 11.2** | 6 |
| CSV, rerun | 10.2, 9.8, 9.2 | 1.5, 1.4, 1.5 | 2 |
| pacs.008, rerun | 15.0, 14.7, 14.0 | **5.0, 4.4, 4.3** | 2 |
| CSV statement, plain memos | 1.1, 1.1, 0.9 | 0.72, 0.67, 0.70 | 1.5 |
| CSV statement, ISO memos | 4.9, 4.4, 4.4 | 0.88, 0.91, 0.96 | 1.5 |
| camt.053 | 4.2, 3.7, 3.9 | **1.8, 1.7, 1.9** | 1.5 |
| 200,000 events as JSON | 3.2, 2.7, 3.0 | 3.2, 3.0, 3.0 | |

These runs converted transactions on one core, by mistake: the command always had a `RunStep`, which we took for the node's budget. That is fixed, but not timed again.

## What remains

- **The [peak rate](../decisions/submission/peak-rate.md) alone exceeds both limits for sending.** A member may be 40,000 operations ahead of 15,000/s, so 100,000 rows take 4 s after the plan.
  We estimate that a row with an ISO memo counts 1.4 times, which gives over 6 s. A burst of 150,000 would remove that. We left it, because it [slowed the other members](../reviews/independent-test-of-files.md#rejected-a-burst-that-holds-one-file) in `greedy`.
- A pacs.008 rerun is bound by the command's serial stages: the parser, the totals and the pacs.002.
- The event replay gained nothing: the command's JSON encoder and its one write per event bound it. The node's CPU time fell by about a quarter.
- A rerun still looks up singly the retries of rejected rows, and the memo digests of a token without `read_memos`.
- `POST /v1/iso20022` shares the codecs and the look-ups, and was not timed.

## Wrong guesses

We expected the library's tokenizer to be all of the memo's cost. The hand-written decoder still takes a fifth of the node, since a memo is decoded five times
and its tree is allocated each time. We also expected CPU time to bound a file once the quota was derived from the capacity.

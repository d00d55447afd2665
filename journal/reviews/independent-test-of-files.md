# An independent test of payment files, protobuf and the capacity

The tester wrote none of the [faster file code](../measurements/file-speed.md), [protobuf](../decisions/api/protobuf.md) or the [governed capacity](../decisions/consensus/governed-capacity.md).
No row was paid twice, and no response was wrong. Each row had a unique memo, and the creditor's statement was searched for repeats after each step.

## Runs

All used real processes on one busy machine. "The earlier build" is cf9ab795, which precedes those changes.

| Test | Result |
|---|---|
| CSV and pacs.008 files, with and without IDs, sent by 0.1.0, 0.2.0 and 0.3.0. Rerun against 0.3.0, and during and after the activation, with concurrent retries and under another reference. | Each row was paid at most once. Files of 0.1.0 are refused, as documented. |
| Files of up to 12,000 rows whose command was killed, while a primary and a subscriber were killed, wiped or paused. Rerun at those, at a secondary and through HAProxy. | All 114,000 rows of the last run were paid once. |
| 1,746 reruns at pruned and recovering nodes, with a duplicate window of 70 s, also under another reference or without the IDs | Each was a repeat or was refused. |
| Generated documents and memos, against the earlier build's parser, encoder and `FindIdentity` | Equal for 198,846 documents, of which 40,018 were valid, and 325,788 edited memos, of which 82,537 were plain. |
| 84 files as editors and spreadsheets save them, as reruns | The earlier build's dry run printed the same for each. |
| Python's protobuf library against JSON: 31 transfers under five tokens, 20 empty, malformed or oversized bodies, statements, look-ups and revoked streams | The same codes and values. No truncated body paid. |
| Votes for capacities of 100,000, 10,000, 200,000 and 50,000 while two members sent files | All 132,000 rows were paid once, and no file failed. |
| A node and a command with the race detector, sending files and reading statements | No race. |

Not tested: protobuf acceptances, refusals and `/concurrent`; a `--cancel` that stops a payment in transit; and a low capacity under a load above it.
The released Go clients ran only inside their commands.

## Findings

- Before version 4, a corrected row was refused with the advice to add `--retry-rejected`, even in a run with that flag. The error now names the version.
- A connection error quoted its whole query, which for a look-up is 6 KB of IDs. It now omits the query.
- Nothing checked that the test helper `hideOperations` hides anything. It did, and now asserts it.
- After this release has paid a rejected row with a stated ID under its `retry_id`, the command of 0.3.0 still reports that row as rejected. It knows no `retry_id`, and pays nothing.

## The hand-written decoders

| Per transaction, µs, three runs | Library | Hand-written | Lines |
|---|---|---|---|
| Parsing a pacs.008 | 32 to 39 | 9 to 12 | 112 |
| Decoding a memo | 9.4 to 10.3 | 4.2 to 4.9 | 176 |

Both stay. Each saves over 2 s of CPU time per 100,000 rows, since a memo is decoded five times. The memo decoder has the weaker case: it repeats the rules for
a fingerprint's input, and decoding each memo once would save more than it does. Delete it after that change.

## Rejected: a burst that holds one file

We raised the [peak rate's](../decisions/submission/peak-rate.md) burst from 40,000 to 150,000 operations, and the producers' from 160 to 216 MiB, which must cover it.
The builds alternated on eight shared cores, at a load average of 50 to 160, so single runs say little. The scenarios had 4 nodes and `--duration 32s`.

| Seconds | 40,000 | 150,000 |
|---|---|---|
| `greedy` at 6,000/s: the others' p99 in the worst phase | 1.26, 1.28, 2.56 | 1.65, 6.78, 4.06 |
| `payroll` at 2,000/s: the others' p99 | 1.37, 1.43, 1.32 | 1.11, 1.21, 1.47 |
| Sending 100,000 rows of CSV | 6.9, 7.1, 9.0 | 5.2, 5.7, 12.6 |
| Sending them as pacs.008 | 11.5, 10.9, 15.0 | 11.2, 13.7, 28.4 |

The other members were slower in each pair of `greedy` runs, and neither file met its limit. We had expected the burst to bound a pacs.008, but on these cores
it gained nothing: the command and the node need about 20 s of CPU time for it.

# The testers' reproducers on release 0.4.0

Independent testers (models) wrote 201 scripts for the bugs of releases 0.2.0 and 0.3.0. Each runs real nodes and asserts a promise. They are not part of this repository.
They ran on commit d83c466f, on four cores of a busy machine, and again on f79a1fa6. Most of those of aging and of latency ran on only one of the two.

| Verdict | Scripts |
|---|---|
| Passes unchanged | 148 |
| Passes adapted | 47 |
| Obsolete | 3 |
| Fails | 3 |

**None shows a double payment, a loss or a wrong answer.**

## Failures

| Script | Result | Cause |
|---|---|---|
| `crashed-third-with-loss` | With 2 KB at 5,000/s, 1% emulated loss on `harsh` and 3 of 10 nodes killed, the p99 per 10 s was 10 to 22 s. Release 0.3.0 had 6 to 9 s. A first run, at a load average of about 80, collapsed. | Emulated links use TCP, so this is [blocked-udp-with-loss](../bugs/blocked-udp-with-loss.md). **It is a regression.** |
| `withheld-large-blocks` | The worst p99 per 10 s was 8.3 and 8.0 s, and the script's limit is 7.2 s. Release 0.3.0 had 7.0 s. | Not traced. It is within the promised 12 s, and also on TCP. |
| `removed-secondary-keeps-tokens` | It follows the manual, and the removed machine's tokens paid. | The new manual had lost the link from `remove-secondary` to the steps for a compromised machine. With those steps it passes. Fixed. |

`evasive-third-with-loss` passes, because its limit is on the median interval. Three of its ten intervals took 13.7 to 14.0 s, also on TCP.

With `--packets`, and so with datagrams, the first case had a p99 of 2.5 to 3.5 s at 2,000/s. At 5,000/s it collapsed, with 13% of the four cores idle. We suspect the CPU, and have not shown that.

## Adaptations

| Change in the product | Adaptation | Scripts |
|---|---|---|
| An ID has one outcome, and an expiry is an entry | `retry_id` replaces `retry_of` and the extension, and `position` replaces `marker_position`. | 12 |
| Versions 1 and 2 only replay | The ledger runs version 4, or activates it from version 3. Release 0.3.0 replaces 0.1.0. | 13 |
| The archive and the counterparty fill a gap at once, and a node replays from more peers | The script deletes the archives, writes an entry without a counterparty, or stops the last holder. | 7 |
| Manifests are entries | Notes are not counted as payments. | 2 |
| Another member's node needs dated IDs | UUIDs of version 7 | 3 |
| Moved packages | New import paths | 3 |
| Others | A `CreDtTm` that is not in the future; two references; `allow_equal_payments`; a proxy that passes the content type; a refusal instead of an acceptance; a token's revocation instead of a marker; `--control-sum` | 7 |

Two of those had passed unchanged, but tested nothing. `refusal-with-am04-ignores-retry` took the 422 for its `retry_of` as a pass. `truncated-csv-exits-zero` counted three notes as paid rows.
Without `--control-sum`, a file that is cut at a row boundary [is still paid in part](../bugs/truncated-csv-exits-zero.md). So every other script that reads the ledger ran again without the notes.

The obsolete ones test what no longer exists: `expired-first-row-blocks-file` the wait for a file's first row, `extension-canceled-by-own-marker` extensions, and `gap-restore-step-loses-entries` a step of the runbook.

Three scripts failed their set-up once while the cores were saturated, and passed in their two other runs: `rejected-file-blocks-governance`, `resent-message-reported-unpaid` and `full-outbox-refuses-revocation`.

## Checkers

Ten of the eleven randomized checkers ran once each on d83c466f, six of them adapted. `recorded-check` did not run, because its model is that of version 3.

- **One found a bug.** `POST /v1/file-cancellations` repeated a reference of 60 KB in its problem. It now quotes 100 characters.
- The others found nothing: the life cycle of IDs, storage faults, power losses, interrupted files, statements, the Go client, token limits, receipts and privacy, and random faults.
- **Two wrong guesses.** The Go client seemed to return another call's result, and statements seemed to have wrong balances. The first was the checker's look-up of an ID whose `retry_of` had been refused. The second was its model, which posted expired entries.

# IDs for payments that state none

**Status:** Partly replaced by [manifests](manifests.md) and [fingerprints](fingerprints.md). The derivation from the reference and the ordinal is in force. Content IDs and segment labels remain only [to recognize old files](released-files.md).

## Problem

A file must be safe to run again, and most CSV rows and many pacs.008 transactions have no ID. Three situations look
alike from the file alone: a rerun after an interruption, a rerun with one row corrected, and next month's payroll with
the same content.

## Options

These were compared by reasoning about the cases, not by measurement.

| ID derived from | Saved another way | One row corrected | Equal file next month |
|---|---|---|---|
| The file's bytes and the row number | pays all twice | pays the others twice | skips all silently |
| All payments and the row number | safe | pays the others twice | skips all silently |
| The row and today's date | pays twice after midnight | safe on the same day | right |
| The row and its occurrence count | safe | safe, but pays the old and the new row silently | skips all silently |
| The same, plus a lookup before sending (chosen) | safe | asks | asks |

No derivation separates a rerun from an equal new file, so the command looks the IDs up and stops if it finds any.
Asking on every rerun would break a script that retries, so an empty marker file waives the question for exactly the
same payments for 6 hours. A window of 24 hours was the first idea; a daily file would fall inside it on some days.

The first design hashed the memo too. That has two faults. Fixing a misspelled `memo` header changes every ID and pays
the whole file again without a question. And IDs are visible to all members, so a hash of the memo would let them test
guesses of it. Without the memo, rows with one creditor, account and amount share a sequence of IDs, and each row claims
an earlier attempt by content, so reordering or deleting rows is safe. A rejected row retries under the next ID of the
sequence. The cost is that a later file with an equal amount for the same account needs `--reference`.

A corrected row first took the next ID after an expired attempt too. That [paid twice](../../reviews/payment-code-review.md), so it now
takes the expired ID.

The memo of a pacs.008 payment holds the file's hash, which changes with the line endings and would make the node report
a conflict. A rerun therefore repeats the stored memo and compares only the payment's details.

## Measurements

`lindqvist transfer --file` on a devnet of 4 nodes, all on 8 cores of a shared machine.

| Run | Time |
|---|---|
| 20,000 rows with `--dry-run`: parsing, lookups and output | 0.47 s |
| 20,000 rows, new ledger | 1.38, 1.26, 1.36 s |
| The same with the account check, 3 million entries in the ledger | 1.45, 1.41, 1.51 s |
| 100,000 rows | 4.9 s, 261 MB |
| Rerun of 20,000 rows, probing until each row has an unused ID | 2.46, 2.27, 2.29 s |
| Rerun, stopping once each row has found its attempt (alternating with the above) | 2.04, 2.10, 1.94 s |

The rerun was the worst gap: slower than paying. Halving its lookups was expected to halve its time and gained 13%, which
suggests that a lookup which finds a transfer costs far more than one which does not. A bulk lookup in the API would address that, and
the round trips to a distant node; it was not tried.

A run of 100,000 rows was killed after 20,000, interrupted again during its lookups, and then finished. The account fell
by 50,099,500.00, the file's exact total.

Of 68 automatically resaved forms of a CSV sample and 38 of two XML samples, none was misread. The one ordinary form
that is refused is an amount with an exponent, on purpose: a spreadsheet that writes one has dropped digits.

## Second design: a reference and an ordinal

Everything above describes release 0.1.0. Used as a bank would use it, it gave wrong results with exit status 0.

| Case | Result |
|---|---|
| Two files with an equal amount for two beneficiaries, named in extra columns | The second was "already sent" and got nothing. |
| One file with the reference `2027-01`, with none, and with `2027-01 ` | Paid three times |
| A rerun after a row was reported `expired` | Paid, after the bank had refunded its customer |
| A row deleted after a lost disk; a creditor replaced by its successor | Paid twice |
| Any member hashes a guessed `EndToEndId` | The public ID confirms it. |

The wrong guess was that content can identify a payment. Each field in the hash makes a correction a new payment, and
each field outside it merges two payments. The marker, its 6 hours, `--resume` and the claiming of attempts by content
all compensated for that.

| Option | Why not |
|---|---|
| Require an ID in every row | Safe and simplest, but a spreadsheet has no UUIDs, and pacs.008 has no UETR before version 08. 8 of the 11 public transactions have none. |
| Key the content hash with a member's key | Closes only the leak. After a rotation or a lost key, every ID changes and the file is paid again. |
| Take `MsgId` as the reference | A resent message has a new one, and in one public sample it equals the `EndToEndId`. |
| A local journal of sent files | Wrong on a second machine and after a lost disk. |
| A ledger entry with the file's digest | Exact, but version 1 has no operation for it that stays out of statements and events. |
| A required reference and the row's ordinal (chosen) | Rows cannot be reordered between runs. That is an error, never a payment. |

A changed row now meets its own earlier attempt and is a conflict. The ID holds no content, so it needs no key.

One case needed more. After a lost disk, row 1 can be unknown while row 3 is paid; delete rows 1 and 2, and the paid row
takes an unused ID. Looking up all 100,000 ordinals finds that, but would take seconds for a file of 4 rows. So ordinals
form stages that end at 128, 1,024, 8,192 and 32,768, and a stage starts only when the last row of the previous one has a
position. A shortened file then finds the longer one by looking up to the next stage end. Files with stated IDs have no stages.

What remains: a user who gives one file two different references pays it twice, since that is exactly how next month's
equal payroll is stated. And a node that has lost its disk cannot see attempts that are still in flight, so a file that is
also shortened within their lifetime can pay a moved row twice.

The node keeps the order of rows within one request. Between requests the command waits for finality only if some debit
account's balance does not cover all its rows; otherwise no order can change an outcome.

| 20,000 payments, alternating, 4 nodes on a shared machine with a load average of 40 to 50 | 0.1.0 command | New command |
|---|---|---|
| CSV without IDs | 3.3, 3.2, 2.8 s | 6.0, 5.6, 5.8 s |
| pacs.008 with UETRs and full party data | 4.8, 5.1, 5.4 s | 8.5, 8.3, 8.3 s |

The CSV file has three more waits for finality and 13,000 more look-ups. The pacs.008 has neither, but carries
[whole transactions](../api/pacs008-memo.md). The causes were not timed separately. Three files of 6,001 rows whose first funds the
others were paid whole, in 3.6 to 4.0 s.

Of 67 resaved forms of a CSV file and 20 of a pacs.008, none was misread. Two more ordinary forms are now refused on
purpose: an extra column with values, and a missing final line ending, which is all that tells `12` from a truncated `1250.00`.

## Third design: a label on the first row

The stages cost three waits and 33,000 look-ups for 20,000 rows, and still could not see rows in transit. Secondary nodes made that
case ordinary. Protocol version 2 has the ledger entry with the file's digest that was rejected above: the first row carries it as a
label, and the others leave once that row has a position. Appended rows start another segment in the same way. The digest is public,
so it first omitted memos. Exchanging two rows in transit that differ only in their memo could then pay one beneficiary twice and
the other not at all. Hashing only the order of such memos would need no key, but confirms a guess of twenty of them as well as their hash
does. So the node keys their digest with the oldest memo key. Unlike a keyed ID, a label under a lost key only refuses the file.
Version 1 keeps one stage of 128 rows. In both, a file whose first 128 ordinals are unused needs no further look-up.

| 20,000 rows without IDs, alternating, 4 new nodes, load average above 100 on 32 cores | 0.1.0 command | New command |
|---|---|---|
| Version 1 | 3.9, 4.0, 4.0 s | 2.4, 2.0, 2.2 s |
| Version 2 | 4.6, 6.6, 5.5 s | 3.8, 3.1, 2.0 s |

With stated IDs, one look-up per row took the same file to 6.5, 5.2 and 4.9 s. Filtering 1,000 IDs per request gives 3.4, 3.0 and 2.5 s.
The request then became a GET of 150 IDs, which a read-only token can make: 1.9, 2.1 and 2.0 s against 4.4, 4.5 and 4.2 s.

A file that release 0.1.0 sent without a reference was first refused only for the duplicate window, to spare next month's equal payroll
a flag. A rerun after a weekend then paid it twice. It is now refused at any age, unless `--not-sent-before` states that it is newer.

The label first replaced the look-ups beyond a file's end. But a file that was started before the activation of version 2 has no label, and
after a lost disk its shortened copy paid a row twice. A new segment therefore still checks the ordinals of the first stage.

# IDs for payments that state none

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

A corrected row first took the next ID after an expired attempt too. That [paid twice](payment-code-review.md), so it now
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

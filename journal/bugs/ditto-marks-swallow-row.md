# Two ditto marks turned a row into a memo

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `ditto-marks-swallow-row`.

**Symptom.** The row was not paid, and reached another creditor as its memo.

**Cause.** The field was trimmed of its only line break before the check for rows.

**Fix.** The check takes the untrimmed field, and also refuses an inner line that has a row's count of delimiters.

**Cost.** None.

**Tests.** `TestStrayQuotesNeverHideARow`.

# A paid file that was exported with new IDs paid twice

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A file of 20 rows with stated IDs was paid. Its exporter made new IDs, and the second run paid everything again with exit status 0.

**Cause.** All stated IDs shared the zero origin, so neither the node nor execution compared them with each other. That was on purpose: one equal payment with its own ID is a separate payment.

**Fix.** The rows of such a file get an origin of their own: three bytes for the reference, and three for the file's IDs. A bit that derived origins always set keeps them under the index keys of stated IDs, so nothing is indexed again.
The node compares each row with the other stated IDs, and says whether the two may be separate. Only the plan sees the whole file, so it decides, and exempts each separate payment by its time. The submission and
execution still refuse any later one, which covers a first export that is pending during the check.

| Option | Verdict |
|---|---|
| Refuse every equal stated row | Refuses the one equal payment that banks expect to pass. |
| Refuse if every row matches | Misses a cumulative export, and a first export that was paid in part. |
| Refuse from two matches on | A message of thousands without `EndToEndId`s would always need the flag. |
| Two matches that are half of the rows, or consecutive entries; or one under the same reference | Chosen. The thresholds are reasoned, not measured on banks' files. |
| A note per reference | One more entry and wait per file, and execution would still see one origin. |
| New request fields for the reference and the file | A node of 0.4.0 refuses unknown fields. It takes the prefixed origin for a derived one, which only refuses more. |

My first version refused any equal transaction under the same `MsgId`. An earlier reproducer then failed: it sends different invoices under one `MsgId` and `EndToEndId`. The `RmtInf` must now agree too.

Reading it again showed two more double payments. A first export with one paid row and many rejected ones gave only one match, so unpaid attempts now count toward the threshold. And a retry was exempt from every payment
before its first attempt, so that a file may lose its paid rows, which let `--retry-rejected` pay what execution had rejected with `AM05`. That now needs a failure that follows execution's check.

**Cost.** A second search per stated row, and a third with a `MsgId`; not measured. Equal rows of two files that are in transit at once get `AM05` or 409, unless both files have one row and no reference.
Three existing tests sent equal payments under one `MsgId` or reference, and now use distinct ones. The command of 0.4.0 states no origin, which took [another fix](release-4-command-pays-export.md).

**Tests.** `TestFileWithNewIDsIsRefusedIfItRepeatsRowsOrAReference`, `TestMessageWithNewUETRsIsRefusedUnderItsMessageID`, `TestExportIsNotPaidWhileTheFirstOneIsPending`, `TestExportOfAPartlyPaidFileIsRefused`, `TestExportIsNotPaidIfTheFirstOneBecomesFinalAfterItsCheck`. `TestFileWithIDsMayGainAnEqualRow` and `TestRowWithAnIDIsRetriedAfterItsEqualRowWasDeleted` guard the other direction.

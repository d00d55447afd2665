# The camt.053 of a retried CSV row had another UETR

**Found by** an independent tester (a model), testing the operator's tools and the connectors.

**Symptom.** A row with the column `uetr` was rejected and paid with `--retry-rejected`. The statements and the creditor's pacs.008 had the `retry_id` as its UETR, which no bank had issued.

**Cause.** Only the memo of a pacs.008 held the first ID, and `DeriveRetryID` is one-way.

**Fix.** The command gives the retry of a stated ID the label `retry of ID`. Messages and statements take the UETR from it, if the transfer is in that ID's chain of retries. A JSON client can set the same label.

An index from each unpaid entry's `retry_id` to its ID was rejected by reasoning. A creditor lacks cancelled attempts, so the two parties would disagree; each line of a statement would need a look-up; and old entries would need a [reindexing](reindex-refuses-files.md).

**Cost.** 45 public bytes per retry, which show nothing that the ledger did not. A retry that release 0.4.0 has sent keeps its own ID as UETR.

**Tests.** `TestRetriedRowKeepsItsUETR` and `TestLabelGivesOnlyARetryAnotherUETR`.

# A rerun after a failover said "not paid" for a row that then paid

Found by an independent tester (a model), checking the record of clients' requests. The reproducer is `file-rerun-reports-stored-row-not-paid`.

**Symptom.** The primary stored a row and went down. The secondary refused the rerun for its share of a daily limit, and the primary paid the row when it returned.

**Cause.** A node does not know another's first attempts, and the summary counted its refusal as the payment's outcome.

**Fix.** The summary says that this run did not pay a refused row, and that an earlier one may, as the command for a single transfer does. A pacs.002 already had `PDNG`.

**Test.** `TestRefusedRowIsNotReportedAsUnpayable`.

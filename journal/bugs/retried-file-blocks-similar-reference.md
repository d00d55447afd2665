# A retried file blocks an unrelated file with a similar reference

**Found by** an independent tester (a model), testing the fixes of payment files. It is a regression of [another fix](retried-file-pays-under-mistyped-reference.md).

**How it showed.** `loan-anna` lacked funds and was retried. `loan-anne`, with another creditor and amount, was then refused as a possible rerun.

**Cause.** A tombstone hides the content of its row, so the check takes any tombstone for an equal payment.

**Fix.** The check reads the rejection at the tombstone's `retry_of`, and then follows the row's IDs. It still refuses if the node does not show that entry, or if only
a memo that the token may not read could differ.

**Cost.** One more request for each such tombstone.

**Test.** `TestRetriedFileRefusesASimilarReferenceOnlyForItsOwnPayments`.

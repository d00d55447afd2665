# A retried file blocks an unrelated file with a similar reference

**Found by** an independent tester (a model), testing the fixes of payment files. It is a regression of [another fix](bug-retried-file-pays-under-mistyped-reference.md), and open.

**How it showed.** `loan-anna` lacked funds and was retried. `loan-anne`, with another creditor and amount, was then refused as a possible rerun.

**Cause.** A tombstone hides the content of its row, so the check takes any tombstone for an equal payment.

**Not fixed.** No fix was tried. The check could read the rejection at the tombstone's `retry_of`. The refusal stays meanwhile, since it has a flag and the double payment has none.

**Test.** The expected-failure script `retried-file-blocks-similar-reference`.

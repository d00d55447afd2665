# A retry paid the one row that a concurrent export had paid

**Found by** an independent tester (a model), testing with a record of clients' requests.

**Symptom.** A file and its export ran at two nodes. One row lacked funds in the first and paid in the second, whose other rows got `AM05`. The first file's `--retry-rejected` paid that row again.

**Cause.** The search covered only the rows to send, so it found one equal payment, which is a separate one.

**Fix and cost.** The plan [compares all rows](later-equal-payment-hides-repeated-file.md) with the file of that payment. It does so after a held row too. One entry shows no file, however many rows equal it.

**Tests.** `TestRetryDoesNotPayTheOneRowThatAConcurrentExportPaid`. `TestRetryPassesASeparatePaymentThatEqualsOnlyItsRow` guards the other direction.

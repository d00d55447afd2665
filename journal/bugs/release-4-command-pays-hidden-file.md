# One later equal payment still hid a repeated file from the command of 0.4.0

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** That command paid the cumulative export of [later-equal-payment-hides-repeated-file](later-equal-payment-hides-repeated-file.md).

**Cause.** [The node's decision for it](release-4-command-pays-export.md) used only the latest payment of each row.

**Fix.** It also applies the thresholds to each origin.

**Limit.** Only paid entries count there, since the request does not name its own earlier attempts. The node sees only the rows of one request, and none that the command has already sent.

**Test.** `TestLaterEqualPaymentHidesNoFileFromARequestOfRelease040`.

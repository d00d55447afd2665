# The check of an incoming pacs.008 was too strict and too lax

Found by independent testers (models), testing payment files and the connectors, as two leads without a reproducer.

**Symptom.** A payment with `Ccy="usd"` was paid, but its creditor's `format=pacs.008` got 422. And a debtor's memo could put a second
`CdtTrfTxInf` into a header, ahead of the verified one.

**Cause.** Sending ignores the case of a currency and reading did not. Headers were copied unchecked.

**Fix.** Reading ignores that case too, and refuses a header that contains a transaction.

**Cost.** None.

**Tests.** `TestVerifiedPaymentHasOneTransactionInACurrencyOfAnyCase`.

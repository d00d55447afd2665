# A return with the debtor's own ClrSysRef was refused

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `return-with-debtor-clearing-reference`.

**Symptom.** It got `NOOR`.

**Cause.** `OrgnlClrSysRef` was the only search key, and no index has the debtor's.

**Fix.** The search falls back to `OrgnlEndToEndId`, and `OrgnlMsgId` is compared unless the ledger's ID is stated.

**Cost.** A second search.

**Tests.** `TestReturnFindsAnOriginalWithItsDebtorsClearingReference`.

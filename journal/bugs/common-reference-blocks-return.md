# A common EndToEndId blocked a return

Found by an independent tester (a model), testing clients and connectors. The reproducer is `common-reference-blocks-return`.

**Symptom.** With 100 other transfers under that reference, a return that matched one was called ambiguous.

**Cause.** The search read one page.

**Fix.** It reads up to 5,000 transfers. Beyond that the return still needs the ledger's ID.

**Cost.** Up to 50 searches per transaction.

**Tests.** `TestReturnFindsItsOriginalAmongManyWithItsEndToEndID`.

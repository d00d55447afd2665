# A row was overtaken after a loss of the state

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** After `blocks/` and `state/` were moved out, row 2 of a pending request was paid before row 1, which had a later expiry.

**Cause.** The router signed both with a reference too old for row 1, and execution went on with row 2.

**Fix and cost.** The outbox [holds restored attempts](restore-expires-paid-transfer.md) until its ledger is current. That reference covers every admitted expiry and dated ID.

**Test.** `TestRowsKeepTheirOrderWhenTheLedgerIsOlderThanTheOutbox`.

# A proxy's body limit reordered a file

Found by an independent tester (a model), testing clients and connectors. The reproducer is `split-request-reorders-file`.

**Symptom.** Funded rows were rejected with `AM04` behind a limit of 128 KiB.

**Cause.** The client split a request after a 413 and sent the parts together, but the node orders rows only within a request.

**Fix.** A chunk that the balances do not cover goes through `SubmitOrderedTransfers`, which waits between parts, and repeats a whole part after a partial refusal.

**Cost.** A finality per part, behind such a proxy.

**Tests.** `TestDependentRowsKeepTheirOrderInRequestsThatAProxySplits`.

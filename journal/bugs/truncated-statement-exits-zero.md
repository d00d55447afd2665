# Bug: truncated-statement-exits-zero

**Found by** an independent tester (a model), testing the clients.

**Symptom.** Behind nginx's defaults, a truncated camt.053 ended with exit status 0.

**Cause.** With HTTP/1.0 a close ends the body, and the client relied on the transport to report a truncation.

**Fix.** `WriteStatementMessage` requires the closing tag. A JSON or XML response that ends early is retried. Backups and binary ledger pages were already checked by their readers.

**Cost.** None.

**Tests.** `TestTruncatedResponseIsNoResult`.

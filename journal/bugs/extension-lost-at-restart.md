# The extension of a client-signed transfer was not sent after a restart

Found by an independent tester (a model), testing the ledger. The reproducer is `extension-lost-at-restart`.

**Symptom.** The transfer stayed `pending` on a healthy network, and expired.

**Cause.** The extension merged into the batch's record, which the restored request took for released.

**Fix.** The request holds a record whenever a node-signed item becomes its operation.

**Cost.** None.

**Tests.** `TestExtensionOfAClientSignedAttemptIsSentAfterARestart`.

# The Node.js example ignored fields

Found by an independent tester (a model), testing clients and connectors. The reproducer is `send-batch-ignores-fields`.

**Symptom.** It paid after a stated `expires_at`, and without the stated `payment`.

**Cause.** It read seven fields and checked nothing.

**Fix.** It refuses any other field, and any value that is not a string.

**Cost.** None.

**Tests.** `TestNodeExamplePaysAnExpiredTransferOnlyOnRequest`.

# `send-batch.js` kept an empty batch after a failed write

A lead of an independent tester (a model), testing the clients and connectors.

**Symptom.** After a run whose write failed, every later run sent the empty file and was refused. With `--retry-expired`, that also destroyed the stored batch.

**Cause.** The example wrote the batch under its final name.

**Fix.** It writes a temporary file, and renames that.

**Test.** `TestNodeExamplePaysAnExpiredTransferOnlyOnRequest` starts with a run under a file size limit of zero.

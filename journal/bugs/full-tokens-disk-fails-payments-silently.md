# Bug: full-tokens-disk-fails-payments-silently

**Found by** an independent tester (a model), testing faults outside the node.

**Symptom.** With a full file system for tokens, payments got HTTP 500 while the node stayed ready without a warning.

**Cause.** Nothing recorded the failed write.

**Fix.** It fails `/readyz` and is a warning until a write succeeds. The check repeats the write, since no request would. The node does not stop: the files are replaced whole, so a later write repairs them, and a signer keeps voting. An I/O error at the start keeps its errno.

**Cost.** There is no warning before the file system is full.

**Tests.** `TestFailedTokenWriteFailsReadinessUntilItSucceeds`.

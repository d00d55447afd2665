# A message of 0.6 MB took gigabytes

Found by an independent tester (a model), testing access control and resource limits. The reproducer is `message-namespace-exhausts-memory`.

**Symptom.** A namespace of 512 KiB had its prefix on 9,000 elements.

**Cause.** Each element got its own copy of the namespace.

**Fix.** The copies together may exceed the file's size by 32 KiB at most. A limit per namespace would still have allowed a factor above 100.

**Cost.** None.

**Tests.** `TestPrefixesCannotMultiplyANamespace`.

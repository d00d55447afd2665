# Destroying the old private key stopped the signer service

**Found by** an independent tester (a model), testing the packaged services.

**How it showed.** After a rotation within one module, the old public object remained. The service exited at every check, and all payments got 503.

**Cause.** `ssh-add -T` tests only the first key of its input.

**Fix.** The service tests each key, and exits only if none signs. It does not know which key is registered; the node's own check reports a failure of that one.

**Test.** `TestSignerServiceRunsWhileAnyKeySigns`. The reproducer passes.

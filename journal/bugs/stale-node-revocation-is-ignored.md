# A revocation at a node that had missed the activation had no effect

**Found by** an independent tester (a model), testing protocol version 3. It was a regression of the fix for `revocation-across-activation-ends-new-token`.

**How it showed.** A secondary was paused while version 3 was activated and a token was revoked and created again. A revocation at the resuming node returned 200, and the token kept paying.

**Cause.** The node wrote the entry in the form of version 2, and the earlier entry of version 3 with the same index took precedence.

**Fix.** A revocation during which the protocol version has changed starts again, and so takes the next index.

**Test.** `TestRevocationAcrossTheActivationEndsATokenThatWasCreatedAgain`. Its first version passed without the fix, because the fixture's secondary had invalid keys and the activation was rejected. It now asserts the version. The reproducer passes.

# A key revocation that waited at a crashed node revoked the member's next key

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** The operator repeated `revoke-payment-key` at another node and registered a new key. The first node returned, and its stored action revoked that key.

**Cause.** The action names no key, and execution does not compare the block that it cites with the key's registration.

**Fix.** A restarted node withholds a stored revocation if both a cutoff of the member and the registration of its present key follow the cited block. The action expires. After a routine rotation alone it is still sent.

**Version 5.** That left a node that was only cut off, and a faulty node that sends the action on purpose. Execution now rejects a revocation if both a cutoff and a change of the member's keys follow the cited block.
A routine `update` alone must not count, or a thief with the administration key could void revocations. A suspension alone is a cutoff that replaces no key, hence the second condition. The state needed no new field.

**Cost.** A revocation that was signed before a suspension and an update is rejected, and must be signed again.

**Tests.** `TestKeyRevocationIsOutdatedOnlyIfItPrecedesTheKey`, `TestRestartedNodeSendsNoOutdatedBatch`, `TestLateRevocationSparesAKeyThatFollowsACutoff`.

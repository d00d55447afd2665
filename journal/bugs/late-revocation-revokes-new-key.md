# A key revocation that waited at a crashed node revoked the member's next key

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** The operator repeated `revoke-payment-key` at another node and registered a new key. The first node returned, and its stored action revoked that key.

**Cause.** The action names no key, and execution does not compare the block that it cites with the key's registration.

**Fix.** A restarted node withholds a stored revocation if both a cutoff of the member and the registration of its present key follow the cited block. The action expires. After a routine rotation alone it is still sent.

**Open.** A node that was only cut off still resends it, and a faulty node can send it on purpose for `max_lifetime_ms`.

**Rule for version 5.** Execution rejects a `revoke_payment_key` whose batch cites a block before the member's last cutoff by a revocation or a voted replacement. That cutoff has already ended every key that its signer knew.
A routine `update` must not count, or a thief with the administration key could void revocations.

**Tests.** `TestKeyRevocationIsOutdatedOnlyIfItPrecedesTheKey`, `TestRestartedNodeSendsNoOutdatedBatch`.

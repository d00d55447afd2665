# An identity key could decide the outcome of an ID

Found by an independent tester (a model), testing known issues. The reproducer is `identity-key-consumes-ids`.

**Symptom.** A batch of markers, signed with a node's identity key, made one future ID `expired` and another `final`.

**Cause.** The ledger accepts any marker from an identity key, any API relayed one, and a marker passed for a payment.

**Fix.** No node relays a client-signed marker, and [`Store.ResolveID`](../decisions/payments/id-resolution.md) never reports one as `final`. This is partial: a holder of the key who speaks the peer protocol can still cancel an attempt or block an ID for one duplicate window. Refusing that changes execution.

**Cost.** A program can no longer submit markers, which no document described.

**Tests.** `TestNodeTakesNoMarkerAndNoCollidingID`, `TestMarkerNeverPassesForAPayment`.

## Protocol version 3

**Fix.** An identity key no longer chooses an ID. Its markers come in a batch with an `AttemptProof`: the signed batch of the attempts, in which the other operations are only hashes. The proof's key must be one of the member's payment keys, present or past, and each marker must be exactly that of a proven attempt. No marker is admitted before its attempt has expired. The same mistake was in `token_revocation`, whose ID was free too. It is now the hash of the operation's label, which holds the former ID, and nodes look both up.

**Rejected.**

- Accept the identity key only while the payment key is revoked. A member that signs in its clients has a working key that no node holds, and would never get `expired`.
- Let a member register that its nodes hold no key. One default breaks those members at the activation, and the other leaves the bug for every member that takes no step.
- Put the proof in each marker. A batch's digest is a flat list of up to 2,000 hashes, so that is 64 KB per marker.
- Verify the proof in execution. That is single-threaded, so its signature counts toward the block's limit instead.

**Cost.** Such a batch holds each attempt twice, and 32 bytes per other operation of its source. A node that has lost every payment key cannot expire the attempts that it signed itself; they stay `pending` until it has a key again, or the key is revoked. A check of a token makes twice as many look-ups.

**What remains.** Versions 1 and 2 keep their rules. While the payment key is revoked, markers need no proof, since a member deletes a stolen key. A thief of the identity key can then make a future ID `expired`, and `retry_of` pays it.

**Tests.** `TestIdentityKeyWritesOnlyProvenIDsInVersion3`, `TestIdentityKeyCannotAlterAnAttemptProof`, `TestNodeWithoutPaymentKeyProvesItsMarkers`, `TestMarkerInTransitAtTheActivationOfVersion3GetsAProof`, `TestRevocationOfEitherFormEndsATokenInVersion3`. The reproducer passes with `--version-3`.

**A bug of the first fix.** An independent tester (a model), testing protocol version 3, found `revocation-across-activation-ends-new-token`. A revocation from before the activation is no duplicate of its repeat under the new ID. Nodes took the later entry, so a late one ended a token that was created in between. They now take that of version 3 (`TestLateRevocationOfVersion2EndsNoNewToken`).

# Bug: revocation-strands-replaced-secondary

**Found by** the author (a model) of the fix of [replaced-machine-expires-future-ids](replaced-machine-expires-future-ids.md), whose cost it is.

**Symptom.** A secondary acknowledged a transfer that no other node received. The member revoked its payment key and replaced the node. The transfer stayed `pending` there, and the primary gave 404.

**Cause.** The primary takes no batch of a revoked key from a replaced node. It also refuses a node that first runs again over 7 days after its replacement.

**Open.** Only that machine knows the attempt, and a thief holds every key with which it could prove it. The node can thus accept both or neither. No outcome is false, and a repeat at another node gets one.
The expected-failure test is `TestKnownIssuesStillShow/revocation-strands-replaced-secondary`.

**After a rotation without a revocation.** An independent tester (a model), testing the known issues, showed the same result, and suggested accepting a handoff under a key that was only rotated. It was not built. A handoff cites no block, and a thief could
cite any old one, so the holder of a removed machine could again expire the member's future IDs with two retired keys. That breaks the invariant that a retired key has no power. The removed node lists these transfers as pending, so that an operator can repeat or cancel them.

The member's other nodes could sign cancellations for the IDs of such a handoff with the current key, which needs no new rule. But the thief of the removed machine would choose those IDs too, so this was not built either.

**Protocol version 5** has no rule for it. The thief of a removed machine can send exactly what its honest operator would, so any rule that ends these IDs without a current key also ends IDs of the thief's choice.
The same conflict [ended an attempt](pending-without-payment-key.md) to let identity keys sign cancellations.

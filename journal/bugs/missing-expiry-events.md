# A removed member's transfer expired without an event

Found by an independent tester (a model), testing the known issues.

**Symptom.** The look-up gave `expired`, and the stream had nothing for that ID, so a system that follows events held the money forever.

**Cause.** A removed member's operation can get no entry. Its node stores the expiry itself, and the stream read only entries.

**Fix.** At the head of a removed member's own stream, the node sends the expiries that it has stored since the removal and that no entry decides. They have no position. The second part of the cursor, which is otherwise 0, names the last one.

**Rejected.** The expiry's sequence number as that part, as in release 0.3.0: the member's other node would skip its own expiries. The part is a hash of the ID and the sequence, and a node that does not know it starts from its first expiry.

**Cost.** After a move between a removed member's nodes, an expiry [could arrive twice](removed-member-repeats-expiry-events.md). A governance action under a replaced administration key still has no event: it holds no money, and its member's stream goes on, so every cursor would become specific to a node.

**Test.** `TestStreamOfARemovedMemberEndsWithTheExpiriesOfItsPendingTransfers`.

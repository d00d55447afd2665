# A removed member's stream repeated its expiries

**Found by** an independent tester (a model), testing the clients and connectors. The fix of [missing-expiry-events](missing-expiry-events.md) introduced it.

**Symptom.** Each of a member's two nodes had a pending transfer at its removal. A stream that resumed at the primary, the secondary and the primary got the primary's expiry twice.

**Cause.** The cursor named only the last expiry of one node, so the other node started again from its first. If both had one ID at the same sequence number, the second node skipped its earlier expiries instead.

**Fix.** The cursor has one tag per node: a hash of its identity key, and a hash of all IDs that it has sent. A node resumes after the longest prefix of its expiries that any tag names, so nodes with the same IDs send them once.

**Rejected.** Three counters in 63 bits, which every released client parses. A restored node can have other expiries, and would skip them.

**Cost.** A cursor with two tags exceeds 64 bits. The Go clients of 0.2.0 and 0.3.0 resume from it at the member's own nodes, but end with an error at another member's.

**Open.** [An ID at two nodes](expiry-at-two-removed-nodes-repeats.md) can still have two events.

**Test.** `TestStreamOfARemovedMemberResumesAtEachOfItsNodes`. The tester's script passes.

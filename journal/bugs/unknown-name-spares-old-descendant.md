The same held for a known name whose descendants only the silent node had.

**Fix.** If the name is unknown, or has `operate` at a member with several nodes, the revocation first writes an entry that release 0.4.0 never does (`FormatDescendantsName`).
It ends each earlier token that states only that name as its creator, and that token's descendants. It precedes the fence, so no node omits the creator from a credential in between.
A ledger that began with version 5 has no such token, and gets no such entry.

**Rejected.** Taking a fence whose bound follows the activation of version 5 for one of this release. It can also be that of a later namesake which ended as a descendant, and the rule would not cover version 4.

**Cost.** Such a revocation takes one more checkpoint, and in a stall 5 s more until its 503. A node of release 0.4.0 ignores the entry.

Each repeat writes another entry, and a node with a gap in its history can write only 16 for a name. It then relies on those, unless it knows a later token with the name; that one's revocation gets 503 until the gap closes.

**Tests.** `TestRevocationEndsTheDescendantsOfRelease4AtASilentNode`, `TestRevocationAtANodeWithAGapSucceedsAfterManyRepeats`. `TestFenceAloneSparesADescendantOfRelease4`, the former expected failure, now guards what release 0.4.0 has spared.

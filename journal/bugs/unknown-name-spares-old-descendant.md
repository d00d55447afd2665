The same held for a known name whose descendants only the silent node had.

**Fix.** If the name is unknown, or has `operate` at a member with several nodes, the revocation first writes an entry that release 0.4.0 never does (`FormatDescendantsName`).
It ends each earlier token that states only that name as its creator, and that token's descendants. It precedes the fence, so no node omits the creator from a credential in between.
A ledger that began with version 5 has no such token, and gets no such entry.

**Rejected.** Taking a fence whose bound follows the activation of version 5 for one of this release. It can also be that of a later namesake which ended as a descendant, and the rule would not cover version 4.

**Cost.** Such a revocation takes one more checkpoint, and in a stall 5 s more until its 503. A node of release 0.4.0 ignores the entry.

**Tests.** `TestRevocationEndsTheDescendantsOfRelease4AtASilentNode`. `TestFenceAloneSparesADescendantOfRelease4`, the former expected failure, now guards what release 0.4.0 has spared.

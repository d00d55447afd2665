# The console of a secondary showed no payments in a stall

**Found by** an independent tester (a model), testing the console.

**Symptom.** In a stall, with the primary paused for 30 s, every list of a named token got 503 with the advice to pass `omit_memos=true`, which the console did not do.

**Decision.** No change. Such a node cannot know whether the token has been revoked, so since [the fix of cut-off nodes](revoked-token-reads-at-cut-off-node.md) it refuses the token retryably with or without memos.
The response no longer gives that advice. It names another node and the root token, which both work.

**Test.** `TestNamedTokenWithoutALeaseCanOnlyDescribeTheNode`.

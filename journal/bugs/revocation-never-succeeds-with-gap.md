# With a permanent gap, every revocation got 503

**Found by** an independent tester (a model), testing the fixes of tokens.

**How it showed.** A member with a secondary and a gap that nobody could fill never saw a revocation succeed.

**Cause.** [The entry for a name](revocation-misses-recreated-token.md) takes the first unused index, which a node with a gap cannot know, so it refused. It republished nothing either.

**Fix.** It takes the first index that it does not hold. If that entry lies in the gap, it has left the duplicate window and executes again, so every check reads a name's first 16 indexes again. Beyond those, a node with a gap still refuses.

**Tests.** `TestNodeWithAHistoryGapRevokesATokenThatOnlyAnotherNodeKnows` failed before. The reproducer gets 200.

# A descendant's counter leg paid if the revoking process had created its ancestor

**Found by** an independent tester (a model), testing the fix of [replaced-secondary-leg-pays](replaced-secondary-leg-pays.md).

**Symptom.** On protocol version 4, an upgraded primary created a token and was paused. The token created another at a secondary of release 0.4.0, which was then removed, replaced, or emptied and upgraded. The revocation succeeded, and the descendant's counter leg paid 900,000 EUR.

**Cause.** `FindRecordGap` exempted every token of the running process from the restore times and removals of other nodes. That is only right for the node's own store, and for nodes whose creations wait for it.

**Fix.** The exemption needs a report from before the token's creation by every other node that the member has had since.

**Cost.** On version 4, a token with `operate` and `submit` or `approve` that was created before another node had reported, or had been registered, is treated like one from before the last restart. Its revocation takes effect, but gets 503 for `max_lifetime_ms` after that node's removal or the start of its tokens directory.
That also applies if the node never ran release 0.4.0, which the revoking node cannot know. A single node, and a ledger that began with version 5, have no cost.

**Left.** [unheard-secondary-leg-pays](unheard-secondary-leg-pays.md). A node that goes back to release 0.4.0 counts as upgraded until the revoking node restarts.

**Test.** `TestVersion4RevocationOfANewTokenRequiresReportsFromBeforeItsCreation`.

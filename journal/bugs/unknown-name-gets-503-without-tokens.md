# An unknown name gets 503 at a healthy member that has no named token (open)

**Found by** an independent tester (a model), testing the fixes of revocations. It follows from the fix of [new-secondary-misses-descendant](new-secondary-misses-descendant.md), and affects no payment.

**How it showed.** With two new nodes and only the root token, the revocation of a mistyped name got 503 for `max_lifetime_ms`. Release 0.4.0 responds with 404.

**Cause.** An empty store sends nothing, so neither node has heard the other.

**Untried.** Sending an empty part would end it, but two nodes that have both lost their directories would then trust each other.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/unknown-name-gets-503-without-tokens`.

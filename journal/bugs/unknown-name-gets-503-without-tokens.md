# An unknown name got 503 at a healthy member that had no named token

**Found by** an independent tester (a model), testing the fixes of revocations. It followed from the fix of [new-secondary-misses-descendant](new-secondary-misses-descendant.md), and affected no payment.

**How it showed.** With two new nodes and only the root token, the revocation of a mistyped name got 503 for `max_lifetime_ms`. Release 0.4.0 responds with 404.

**Cause.** An empty store sent nothing, so neither node had heard the other.

**Fix.** Every export now [states when its store began](returning-secondary-hides-forgotten-approval.md), so two nodes that have both lost their directories hear each other without trusting each other.
The response is 404. On version 4 it names what could still pay if the token existed.

**Cost.** One small message every 2 s between the nodes of a member without tokens.

**Test.** `TestUnknownNameGets404AtNodesWithoutNamedTokens`.

# The decline of an offer gets 503 after a change of nodes or a restore (partly fixed)

**Found by** the author (a model) of [an earlier fix](decline-ignores-removed-secondary.md), whose cost it is.

**How it showed.** The record of an approval's use may have been lost, so the decline got 503 for the approval's 24 hours.

**Cause.** A signed counter leg has no entry until it pays, and the response ignored the offer's expiry.

**Fix.** Once the final ledger has passed that expiry without paying the ID, and the node's history is whole, the decline succeeds. That is at most `max_lifetime_ms` after the signature.

**Open.** Until then the node cannot know whether a leg exists. Revoking the requesting token ends it, and in protocol version 5 so does revoking the approver.
A fence for each declined offer would end it too, but the ledger keeps 10,001 fences, so declines could evict those of stolen tokens.

**Tests.** `TestDeclineOfAnOfferWithAnUnknownUseHasAResultAfterItsExpiry`. `TestKnownIssuesOfTheAPIStillShow` shows what is open.

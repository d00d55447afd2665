# A decline succeeded for a counter leg whose approval a restored directory lacked

Found by an independent tester (a model), testing tokens and approvals.

**Symptom.** A token signed an approved counter leg, and a copy of the tokens directory from before the request was restored. The token repeated its request, and the decline got 200. The debtor then executed the exchange.

**Cause.** The repeat created the approval again, without its use. The [earlier fix](decline-ignores-removed-secondary.md) covered only approvals in the copy or from another node.

**Fix.** The decline of an offer is stored but gets 503 if its counter leg can have been signed before the store began: the token is older than the store, and the offer expires within `max_lifetime_ms` of the store's start. Nothing new is stored.

**Cost.** For up to `max_lifetime_ms` after a restore, or at a new node, an older token's unsigned offers can get that 503 too.

**Test.** `TestDeclineOfAnOfferFailsIfTheTokensDirectoryPredatesItsApproval`. The reproducer gets 503.

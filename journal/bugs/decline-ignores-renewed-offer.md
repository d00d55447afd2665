# A decline succeeded for a signed counter leg after an unpaid attempt

Found by an independent tester (a model), testing a record of clients' requests.

**Symptom.** At a member's only node, an exchange expired, and a token signed the same terms with a later expiry. The decline of that second approval got 200, and the debtor then executed the exchange.

**Cause.** The node took the expired attempt for the approval's payment, and so concluded that no attempt remained. But the debtor holds a signed counter leg, which this node's outbox does not show.

**Fix.** For an offer, as for a member with several nodes, the local state never proves that no attempt remains. A used approval gets 409, also after a rejection of its own attempt, and an [untracked one](decline-ignores-removed-secondary.md) gets 503. An approval no longer shows the unpaid attempt of an offer with another expiry.

Comparing only the expiry was considered. It leaves 200 for a signed offer whose own attempt was rejected, and for one that release 0.2.0 signed.

**Cost.** The decline of an untracked offer gets 503 at a member's only node too.

**Test.** `TestDeclineOfASignedOfferFailsDespiteAnUnpaidAttempt`. The reproducer gets 409.

# A limited token got a counter leg for terms that another token had signed

**Found by** an independent tester (a model), testing earlier leads.

**How it showed.** A token limited to 1 USD repeated the root token's offer of 500,000 EUR with another memo, and got the signature.

**Cause.** `SignCounterLeg` authorized only terms that were not stored, and the stored terms had neither the memo nor the token. That path also skipped the check for a revocation.

**Fix.** Every request is authorized. The store keeps an HMAC of the token and the whole offer, and only a request with the same one is not charged again. The root token's is not stored, since a backup would then confirm guesses of that token. An offer that 0.2.0 signed is charged once more if it is repeated.

**Tests.** `TestOfferThatAnotherTokenSignedIsWithinTheLimits` and `TestCutOffNodeSignsNoStoredOfferForANamedToken` failed before. The reproducer gets 403.

# After a lost disk, signed offers could not be listed

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Such an offer could still debit the member. It was missing from the list, and its repeat was charged to the daily limit again.

**Cause and fix.** Only the data directory held it. It now has [a copy in the tokens directory](old-image-hides-signed-offer.md), with the ID of its request.

**Open.** The loss of both directories still loses the offers. The list then says so, and a token's revocation or that of the payment key ends them.

**Rejected.** A note on the ledger for each offer, which would publish its timing and make each signature wait for finality.

**Test.** `TestOfferIsListedAfterTheDataDirectoryIsRolledBackOrLost`.

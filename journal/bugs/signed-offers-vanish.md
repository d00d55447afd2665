# The list of signed offers was empty while one could debit the member

Found by an independent tester (a model), testing the known issues. The reproducer is `signed-offers-vanish`.

**Symptom.** After `outbox/expiries/` was moved out, and always at a secondary, the list was empty and the offer was then executed.

**Cause.** Offers exist only at the node that signed them, which could not tell a lost store from a new one.

**Fix.** `outbox/lost-offers` records until when a lost offer can be spent. A restore writes it, and so does a start without the store,
unless it is the first after `init`. Until then, and at any member with several nodes, the list has an `incomplete_reason`.

**Cost.** A lost offer cannot be recovered, and offers are not replicated. Its repeat is charged to the token's daily limit again.

**Tests.** `TestListOfOffersIsIncompleteForOneLifetimeAfterALoss`.

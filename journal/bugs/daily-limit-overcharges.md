# An offer that expired unused stayed charged

**Found by** an independent tester (a model), testing the known caveats.

**Symptom.** After an offer of 900 USD had expired, a token that had paid nothing could not pay 500 of its 1,000.

**Cause.** Only an entry refunded a charge, and an unused offer has none.

**Fix.** Each daily sum lists its open offers, in the same file. An exchange removes its offer, and the others are refunded once the count has reached a current checkpoint past their expiry.
An offer without a credential is not listed, because the count does not see its exchange.

**Rejected.** The outbox's record of offers can be lost or restored apart from the sum, which would refund an offer twice.

**Cost.** A second write of the usage file for each counter leg of a token with a daily limit. At most 1,000 open offers are listed.

**Left.** A request during which the node crashes stays counted for the day. So do the payments [in a lasting gap](daily-limit-refund-waits-for-gap.md).

**Test.** `TestOfferThatExpiresUnusedReturnsItsAmount`.

**Another node's entry.** Its cancellation or rejected copy of a payment lacks the credential of the node that was charged. One of several nodes now stores the charge of every payment under a daily limit, as it did for client-signed ones.
That costs one more fsync for such a request. The test is `TestEntryFromAnotherNodeRefundsOnlyAnUnpaidCharge`.

**Considered for the crash, and not built.** The usage file could list the amounts of requests in progress, and a restart could lower the sum to what the ledger and the outbox show. That bound is too low if the outbox has lost records,
or if the last request straddled midnight. A wrong refund would let a token exceed its limit, whereas the present error only refuses.
The file is not rewritten after a request that spends its whole hold, so that recount would follow most restarts. After a rollback of the data directory, it would then forget the last client-signed batch.

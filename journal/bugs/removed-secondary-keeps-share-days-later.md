# A removed secondary halved a daily limit days later

**Found by** an independent tester (a model), testing a bank's daily use.

**Symptom.** Three days after the removal of the only secondary, the day's first payment got half of the limit.

**Cause.** The store dated a change of the nodes by when it sampled another count, which was at that payment.

**Fix.** The share derives from the ledger's epochs (`CountRecentNodes`): every node that was active in an epoch that ended today and after the token's creation. The sampled state is deleted.
A node whose ledger precedes a token's creation could lack a registration, so it waits up to a second and then responds with 503.

**Rejected.** The greatest number of simultaneous nodes is too low if one node replaces another around a token's creation.

**Cost.** That 503, only for a token with a daily limit at a member with several nodes.

**Test.** `TestSharesOfADailyLimitFollowTheEpochs`.

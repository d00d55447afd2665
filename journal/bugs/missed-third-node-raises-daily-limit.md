# A node that missed a third node admitted too large a share

**Found by** an independent tester (a model), testing a record of clients' requests.

**Symptom.** A secondary that was down while a substitute came and went admitted 150 of 300 USD, and the token paid 350.

**Cause.** It sampled two nodes before and after.

**Fix, cost and test.** See [the shares from the epochs](removed-secondary-keeps-share-days-later.md), and `TestSharesOfADailyLimitFollowTheEpochs`.

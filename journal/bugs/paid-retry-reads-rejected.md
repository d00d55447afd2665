# The console showed a payment as rejected although its retry had paid

**Found by** an independent tester (a model), testing the console.

**How it showed.** The page had only `rejected` and a bare link, so a clerk could pay again.

**Cause.** It never looked at the retry.

**Fix.** Every unpaid operation shows its latest retry, or that the node knows none, or that the look-up failed.

**Cost.** One more request per retry while it is shown.

**Test.** `TestLookupOfAnUnpaidIDShowsItsOwnOutcomeAndItsPaidRetry`.

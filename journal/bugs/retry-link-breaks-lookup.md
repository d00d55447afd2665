# A retry link made the console's next look-up fail

**Found by** an independent tester (a model), testing the console.

**How it showed.** After a click on a retry ID, an incoming transfer had no result.

**Cause.** The link filled in the debtor, which stayed.

**Fix.** Links put the debtor before the ID, in the one field that the next look-up replaces.

**Test.** `TestLookupOfAnUnpaidIDShowsItsOwnOutcomeAndItsPaidRetry`.

# The console showed a cancelled ID as final

**Found by** an independent tester (a model), testing the console.

**How it showed.** A look-up of a cancelled ID without its debtor showed the record of its paid retry.

**Cause.** No listing has a cancelled ID, so the page fell back to the search, and did not compare the match's ID.

**Fix.** If a search for an ID finds other IDs, the page looks that ID up at their debtors, and shows its own outcome.

**Test.** `TestLookupOfAnUnpaidIDShowsItsOwnOutcomeAndItsPaidRetry`.

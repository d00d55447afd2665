# A removed secondary kept half of every daily limit for good

**Found by** an independent tester (a model), testing the known issues.

**How it showed.** After `remove-secondary`, a new token with a limit of 1,000 USD could pay only 500.

**Cause.** The number of shares included removed nodes, so that it never fell within a day.

**Fix.** A store records when it first saw the current number of active nodes. A removed node counts only until the end of that day, and only for older tokens.

**Tests.** `TestRemovedNodeKeepsItsDailyShareOnlyOnTheDayOfItsRemoval` and `TestTokenFromAfterARemovalHasItsWholeDailyLimit` failed before. The reproducer's payment is final.

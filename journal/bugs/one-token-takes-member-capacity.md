# One token's bulk requests cause 429 for another token (open)

**Found by** an independent tester (a model), testing the limits on requests.

**How it showed.** After 8 requests of 20,000 valid transfers from one token, another token's single payments exceeded the peak rate for about 5 s, in both runs.

**Cause.** The peak rate has one bucket for the member. The outbox and the quotas have no share per token either.

**Untried.** Refuse a token with recent load at a lower level of the bucket than the others.

**Test.** It has no expected-failure test yet.

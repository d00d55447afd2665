# One token's bulk requests caused 429 for another token

**Found by** an independent tester (a model), testing the limits on requests.

**How it showed.** After 8 requests of 20,000 valid transfers from one token, another token's single payments exceeded the peak rate for about 5 s, in both runs.

**Cause.** The peak rate, the fair share, the quotas and the outbox's capacity were only the member's.

**Fix.** The outbox sums each token's admissions, with a half-life of 10 s. While one token has at least four times the load of all others together, counting the new request, those limits do not refuse the others.
They have a further eighth of the outbox, and the entries that pending operations cannot need. A stall still refuses everyone.
Their admissions count toward the member's limits, so the heavy token waits longer, and the member's rate stays the same. A member with one token, or with two of similar load, behaves as before.

**Rejected.** A lower limit for tokens with recent load would reduce the rate of a member that has only one. A fixed reserve would let every member exceed its share of saturated nodes.

**Cost.** The outbox can hold an eighth more. The other token's payment is accepted, but waits behind the operations that were admitted before it, and for the byte quota if those empty it.
A file of more than a quarter of the heavy token's recent load competes with it as an equal.

**Tests.** `TestQuotaThatOneTokenExhaustsRefusesNoSmallLoadOfAnother`, and the script `check-capacity-of-one-token.py`.

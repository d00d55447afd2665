# A pacs.004 returned last month's payment

Found by an independent tester (a model), testing earlier leads. The reproducer is `return-hits-earlier-payment`.

**Symptom.** This month's was rejected, and both had one `EndToEndId`.

**Cause.** Rejected candidates were dropped before the test for ambiguity, and dates, accounts and names were not compared.

**Fix.** They are compared. Without an ID, a rejected match makes the search ambiguous, unless a later match is its retry. With an ID, the date may also be the day of settlement in any time zone.

**Cost.** Some returns without an ID now need one.

**Tests.** `TestReturnDoesNotTakeAnEarlierPaymentOfAStandingOrder`, `TestReturnFindsTheRetryOfARejectedTransaction`.

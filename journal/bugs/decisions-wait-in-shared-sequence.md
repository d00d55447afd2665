# Acceptances waited behind payments that were over the quota

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** Bulk acceptances stayed `pending` until their reservations timed out, while the member's payments were over the byte quota.

**Cause.** The request joined the shared sequence. Its batch passed the quota, but the ledger deferred it behind the payments. After a restart, the whole log is one sequence.

**Fix.** A request of decisions joins no shared sequence. Restored decisions keep their order, and are also sent without it once the member is over its quota.

**Rejected.** Always restoring decisions separately, which drops the `after` between a payment and an acceptance at every restart.

**Cost.** Over the quota, a restored decision can precede a payment that its `after` named.

**Tests.** `TestDecisionsJoinNoSharedSequence`, `TestRestoredDecisionsOvertakePaymentsThatAreOverTheByteQuota`.

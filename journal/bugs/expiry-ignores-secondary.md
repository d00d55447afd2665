# A relayed batch did not expire while the primary was down

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `expiry-ignores-secondary`.

**Symptom.** It stayed `pending` although the debtor's secondary node was ready.

**Cause.** The batch was forwarded only to the primary, and a secondary would have discarded it.

**Fix.** It goes to the debtor's live nodes in turn, and each takes it.

**Cost.** A secondary node of 0.2.0 still discards it.

**Tests.** `TestExpiredBatchIsForwardedToALiveNodeOfItsDebtor`.

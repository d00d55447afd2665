# The signers of lost entries could never be removed

Found by an independent tester (a model), testing the known issues. The reproducer is `last-holder-cannot-be-removed`.

**Symptom.** Every proposal got 422, with a condition that could not come true.

**Cause.** The guard refused before it consulted those signers' inventories.

**Fix.** It refuses only while one of the removed signers of that epoch is silent or claims a part of the range, or the range is too new for the inventories.

That left a signer that never responds again, and a Byzantine one that serves only samples. So the guard also ignores a member that has been suspended for 504 merge depths of ledger time, 7 days by default. A suspended member can still hand its entries over, and its error names that time.

**Cost.** After those 7 days, the members can vote a last copy away. The status still counts its entries as unconfirmed or unavailable.

**Tests.** `TestSignersThatLackLostEntriesCanBeRemoved`, `TestLastHolderCanBeRemovedAfterALongSuspension`.

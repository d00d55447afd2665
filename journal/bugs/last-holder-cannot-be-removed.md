# The signers of lost entries could never be removed

Found by an independent tester (a model), testing the known issues. The reproducer is `last-holder-cannot-be-removed`.

**Symptom.** Every proposal got 422, with a condition that could not come true.

**Cause.** The guard refused before it consulted those signers' inventories.

**Fix.** It refuses only while one of the removed signers of that epoch is silent or claims a part of the range, or the range is too new for the inventories.

**Cost.** None.

**Left.** A signer that never responds again, or a Byzantine one that serves only samples, still blocks that removal. It can be suspended.

**Tests.** `TestSignersThatLackLostEntriesCanBeRemoved`.

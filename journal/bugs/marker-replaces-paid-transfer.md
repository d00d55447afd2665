# A marker replaced the entry of a transfer

Found by an independent tester (a model), testing by code review. The reproducer is `marker-replaces-paid-transfer`.

**Symptom.** A debtor let a transfer expire whose ID was that of its own paid transfer XOR the marker mask. Every node then reported the marker for the paid ID, and the creditor lost its receipt and its return.

**Cause.** The ledger admits a marker under a key that has another kind of entry, and readers took the last entry under a key.

**Fix.** [`Store.ResolveID`](../decisions/payments/id-resolution.md) never takes a marker for an entry, and finds the replaced one in the ID index or the member history. Nodes refuse the colliding ID with 422, and accept no client-signed marker.

**Cost.** None beyond that of the look-up.

**Tests.** `TestMarkerUnderTheIDOfATransferHidesNothing`, `TestCreditorKeepsItsCreditWithoutTheMarkerThatReplacedIt`, `TestMarkerAfterTheDuplicateWindowHidesNoPayment`, `TestNodeTakesNoMarkerAndNoCollidingID`.

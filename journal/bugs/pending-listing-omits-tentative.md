# The pending listing omitted a tentative transfer

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** `status=pending` omitted an accepted transfer whose copy from the member's other node was tentative with a later expiry.

**Cause.** The listing compared expiries to skip superseded attempts, which matters only for outcomes.

**Fix.** It compares them only for a terminal state. It costs nothing.

**Test.** `TestPendingListingHasATransferWhoseCopyWithALaterExpiryIsTentative`.

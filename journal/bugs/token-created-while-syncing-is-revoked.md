# An old revocation ended a new token

**Found by** an independent tester (a model), testing the operator's tools.

**How it showed.** The root token created `payroll` at a node that was replaying the ledger. Once the node was ready, the new token got 401. Release 0.2.0 has no revocation by name.

**Cause.** A token records the ledger size at its creation, and that of a syncing node preceded an earlier revocation of the name.

**Fix.** A syncing node creates no token, for any caller. A stalled one still does: a revocation that it has not seen then ends the token, which is the safe side.

**Test.** `TestSyncingNodeCreatesNoToken`. The reproducer passes.

# The steps for a lost machine revived a revoked token

**Found by** an independent tester (a model), testing the known issues.

**How it showed.** The configuration directory was put back from a copy that preceded a revocation, and the token paid 900,000 USD.

**Cause.** A member with one node wrote no revocation to the ledger, and read none.

**Fix.** Every node writes and reads them. A member's only node waits up to 5 s for the entry, but succeeds without it, so it still revokes in a stall. Every 5 s a node submits the revocations that the ledger lacks, which also repairs those of 0.2.0 and those from before an activation.

**What remains.** Protocol version 1 has no such entry. A machine that is lost during the stall in which it revoked loses the revocation.

**Tests.** `TestOnlyNodePutsARevocationOnTheLedger`, `TestRevocationOfAStallReachesTheLedgerAfterwards` and `TestLedgerRevokesATokenInARestoredDirectory`. The reproducer gets 401.

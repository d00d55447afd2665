# A node that had lost its disk reported a revocation without its ledger entry

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** A primary with an empty data directory answered 200 while it was syncing, and the secondary kept paying. The same node let a revoked token create a successor.

**Cause.** The node counted its member's nodes in the epoch that it had replayed so far, and at genesis it was alone.

**Fix.** The tokens directory records that it was ever shared, and a syncing node never assumes that it is alone, which covers a directory of 0.2.0 or an old copy. It revokes locally, answers 503, and publishes the entry once it is current.

**Tests.** `TestSyncingNodeDoesNotAssumeThatItIsTheOnlyOne` and `TestNodeThatReplaysTheLedgerKnowsThatItsTokensAreShared`. The reproducer gets 503.

# One rejected operation blocked another member's stream at every failover node

**Found by** an independent tester (a model), testing the clients.

**How it showed.** A redemption, cancellation or fence that also named a creditor was a `rejection` event at that creditor's node, and `ErrUnverified` at every failover node.

**Cause.** The client decided who is a party from the receipt's displayed fields, and the node from the operation.

**Fix.** The client resolves the stream's member to its index in the receipt's proven roster, and decides by `memberevent.IsEvent` alone.

**Cost.** None.

**Test.** `TestIllFormedOperationDoesNotBlockTheStreamOfItsCreditor`. The reproducer passes.

# A removed secondary did not hand off other members' batches

**Found by** an independent tester (a model), testing protocol version 3.

The handoff skipped client-signed batches that the node had acknowledged for another member. Its recipient now passes them to the debtor's nodes. [The entry of the fix](removed-secondary-acknowledges-transfers.md) has the details.

**Test.** `TestTransferAtARemovedSecondaryExpiresAtThePrimary`.

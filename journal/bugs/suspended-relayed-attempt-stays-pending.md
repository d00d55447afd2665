# A suspended member's attempt at another node got no marker

**Found by** an independent tester (a model), testing protocol version 3.

The debtor's node refused the forwarded batch, whose key could not pay. It now takes expired attempts during a suspension. [The entry of the fix](suspended-attempt-stays-pending.md) has the details.

**Test.** `TestSuspendedMemberConfirmsAnExpiryAtAnotherNodeInVersion3`.

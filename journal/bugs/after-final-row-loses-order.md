# After a failover, `after` overtook the rows before a final row

Found by an independent tester (a model), testing the known issues.

**Symptom.** A request ended with the repeat of a final transfer, and its node crashed with the first row unsent. The next request named that last row at the secondary, and took the first row's funds.

**Cause.** Any final ID was accepted for `after`, although only the first node knew the rows before it.

**Fix, in part.** While another node of the member is unreachable, a final ID counts only if this node accepted it itself, as its timelines of the last 100,000 operations show. Otherwise the rows get `unknown_preceding_id`, whose documented handling restores the order.

**Rejected.** Refusing every final ID at a member with several nodes, which breaks plain use whenever the earlier request is fast. A continuation value in the bulk response would close the rest, but it is a new interface that existing clients do not send.

**Left.** The order is still lost if both nodes are connected, or if the second node once accepted the repeated row. A client that names its last *new* row, as the manual says, is safe.

**Cost.** With a node down, `after` with an old or foreign final ID gets 409, and the client must omit it.

**Test.** `TestRequestCannotFollowAFinalRowOfAnUnreachableNode`.

# After a failover, `after` overtook the rows before a final row

Found by an independent tester (a model), testing the known issues.

**Symptom.** A request ended with the repeat of a final transfer, and its node crashed with the first row unsent. The next request named that last row at the secondary, and took the first row's funds.

**Cause.** Any final ID was accepted for `after`, although only the first node knew the rows before it.

**First fix.** While another node of the member is unreachable, a final ID counts only if this node accepted it itself, as its timelines of the last 100,000 operations show. Otherwise the rows get `unknown_preceding_id`, whose documented handling restores the order.

**Rejected.** Refusing every final ID at a member with several nodes, which breaks plain use whenever the earlier request is fast. A continuation value in the bulk response would close the rest, but it is a new interface that existing clients do not send.

**Second fix.** The order was still lost if both nodes were connected, or if the second node had once accepted the repeated row. Only the node of the request knows that it ends with a repeat.
Before it responds, it now sends the member's other nodes that ID and the last pending row before it. They refuse `after` with that ID until they have the outcome of the row.

Asking the other nodes at each `after` was designed first. It gets no response from a crashed node, so it would refuse every final ID during an outage, also those of a client that never left its node.
Delaying the response until the earlier rows are final would make a request without `wait` wait.

**Limit.** A notice is lost if the two nodes are disconnected during the request, and a restart forgets it. The first fix then applies. A client that names its last *new* row, as the manual says, needs neither.

**Cost.** With a node down, `after` with an old or foreign final ID gets 409, and the client must omit it. A request that ends with a repeat waits for one round trip to the other nodes, or 2 s if one is silent or runs 0.4.0.

**Tests.** `TestRequestCannotFollowAFinalRowOfAnUnreachableNode` and `TestRequestCannotFollowARepeatWhoseEarlierRowsAreAtAnotherNode`.

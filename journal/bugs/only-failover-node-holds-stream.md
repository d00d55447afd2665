# The only failover node could hold a stream for good

**Found by** an independent tester (a model), testing the clients and connectors.

**Symptom.** The own node restarted, and the stream moved to the one failover node. That sent a few bytes each second, but never ended a message. 60 s after the own node's return, the stream had neither its new credit nor an error.

**Cause.** The stream checked for its own node only after a whole message. The timer of a node's turn ended a connection only for another failover node.

**Fix.** The own node is the first successor of an expired turn. That also covers several failover nodes of which the others are down, and a verification that gets its pages slowly.

**Left.** By the code, `SubmitBatch` skips the own node after a partly proven response, so one failover node can take a turn for each operation of a batch. That was not reproduced.

**Test.** `TestStreamReturnsToItsOwnNodeFromAnEndlessMessage` fails without the fix. The tester's script passes.

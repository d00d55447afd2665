# A removed machine revoked the member's tokens at a node that was behind

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** The primary had missed the removal, heard from the stolen machine first, and permanently revoked the member's payment token.

**Cause.** A node that was behind deferred new tokens, but stored revocations at once.

**Fix.** It defers revocations too, and suspends their tokens in memory, which get 503. Once its ledger is current, it takes them from the nodes that it still trusts. A restart loses the suspension, but also the [lease](revoked-token-reads-at-cut-off-node.md), which only the sender's next message renews.

**Declines** were still stored at once, so the removed machine could end an approved payment. They are now deferred too, and their payments get 503 meanwhile. The node takes only the confirmation of a decline that it has itself.

**Cost.** In a stall, a token that another node has revoked gets 503 instead of 401. A decline at one of several nodes then gets 503 until the stall ends, or until it is sent to each node.

**Rejected.** A durable provisional decline, which the node confirms to its sender and drops if the ledger shows an earlier removal. With a wrong clock it could drop a confirmed one.

**Left.** The node still sends the tokens' hashes and its declines to a machine whose removal it has missed. It has those tokens and approvals from before it fell behind, when that machine got them too.

**Tests.** `TestNodeThatIsBehindTakesTokensOnlyFromANodeThatTheCurrentEpochTrusts`, `TestNodeThatIsBehindTakesADeclineOnlyFromANodeThatItStillTrusts`.

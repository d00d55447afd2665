# A removed machine revoked the member's tokens at a node that was behind

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** The primary had missed the removal, heard from the stolen machine first, and permanently revoked the member's payment token.

**Cause.** A node that was behind deferred new tokens, but stored revocations at once.

**Fix.** It defers revocations too, and suspends their tokens in memory, which get 503. Once its ledger is current, it takes them from the nodes that it still trusts. A restart loses the suspension, but also the [lease](revoked-token-reads-at-cut-off-node.md), which only the sender's next message renews.

**Open.** It still stores a decline of a known approval at once, and sends the tokens' hashes. In a stall every node is behind, and a decline is confirmed only by that exchange.

**Cost.** In a stall, a token that another node has revoked gets 503 instead of 401.

**Test.** `TestNodeThatIsBehindTakesTokensOnlyFromANodeThatTheCurrentEpochTrusts`.

**Considered for the decline, and not built.** The node could keep it with its arrival time, and drop it if the ledger later shows an earlier removal of its sender. It would then need a durable provisional state that it confirms to the sender and withholds from a third node.
The present error only refuses one approved payment, whereas a wrongly dropped decline would pay one.

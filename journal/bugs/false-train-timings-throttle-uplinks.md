# Three members without a role limited every signer's uplink to 8 Mbit/s

**Found by** an independent tester (a model), testing the core with faulty members.

**Symptom.** The signers were near each other. Three other members stated a long round trip, so they alone got datagrams, and reported each packet train as slow. The limit outlasted them by three minutes.

**Cause.** Trains, reference pings, the comparison of queue delays and the shares of lossy paths all counted every active session. Any number of members without a role may lie, and each can make its own session active.

**Fix.** Only signers and producers are witnesses in all of these. A train, and a rate or lateness that datagrams report to consensus, need more active witnesses than a third of the signers to which the node keeps a block lane.
[Deliveries without a queue raise a limit](uplink-limit-outlasts-slow-link.md), whoever set it.

**Left.** Faulty signers can still be most of the witnesses, if few honest ones are far away. Their rate then lasts until the node has been busy for a few seconds. The estimate from TCP's deliveries still counts members without a role, but cannot fall below half of the recent peak, and rises in the same way.

**Cost.** A node with few far signers measures its uplink only from deliveries.

**Test.** `TestPeersThatCouldAllBeFaultyDoNotMeasureTheUplink`.

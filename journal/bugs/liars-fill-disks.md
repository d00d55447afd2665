# Liars multiply what every node stores

**Found by** an independent tester (a model), testing latency under stress.

**Symptom.** Two liars of seven added about 2 MB/s to every node, seven times the honest growth. The default retention keeps that.

**Cause.** A producer can fill its blocks to the base limit with operations that get no entry, so no quota charges them. A node keeps every final block whole, because a peer that replays the ledger verifies its hash.

**Open.** No code was tried. Dropping such bodies would end the replay from blocks, and a validity rule cannot tell them from honest duplicates. A retention period bounds the growth, and a suspension ends it.

**Test.** `TestLiarsStillMultiplyWhatEveryNodeStores` expects the failure.

# Bug: replay-from-archive-crawls-across-epochs

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** With one archive among 32 members, a node that had missed 12 epochs replayed more slowly than the ledger grew.

**Cause.** Each history request went to a random peer, and an empty response cost 500 ms, because a node that is epochs behind verifies no live certificate and so did not know that it lagged.

**Fix.** Every second request goes to the peer that last supplied history older than 12 s. An empty response costs 20 ms while there is such a peer, or a later epoch is proven. Asking only that peer was rejected, since a Byzantine one could supply one segment per timeout.

**Cost.** The first search for the archive is still random: one round trip per peer on average.

**Tests.** `TestReplayKeepsAskingTheOnlyPeerWithTheHistory`.

# Ten members kept a wiped node from recovering its history

Found by an independent tester (a model), testing the core. The reproducer is `member-requests-starve-backfill`.

**Symptom.** Small requests that each caused a long scan delayed every other request beyond its timeout.

**Cause.** The servers of the backfill, the archive and the snapshots served in the order of arrival, from a queue that a few peers could fill.

**Fix.** Package `fairqueue` serves next the peer that has lately used the least of the server's time, and keeps room for every peer. All three servers use it.

**Cost.** A request waits for the one in progress, which can take about 2 s. A peer with as much use as the faulty ones gets an equal share.

**Left.** The catch-up queues have no limit per peer.

**Tests.** `TestCostlyPeersDelayAnotherByOneRequest`.

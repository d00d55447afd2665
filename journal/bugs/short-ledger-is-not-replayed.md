# An empty node took a snapshot of a short ledger

Found by an independent tester (a model), testing storage and the archive. The reproducer is `short-ledger-is-not-replayed`.

**Symptom.** With 20 entries and `max_replay_entries = 200`, the node skipped the history for good.

**Cause.** Each chain block counted as 20 entries, which no document said.

**Fix.** Only entries count. A limit of 0 always takes a snapshot.

**Cost.** An empty node replays a ledger with few entries however old it is, at about 125,000 chain blocks per idle day (calculated). A lower limit avoids that.

**Tests.** `TestNodeReplaysFewEntriesInManyBlocks`.

# A slow source of old blocks keeps a returning node from taking a snapshot

**Found by** an independent tester (a model), testing the core.

**Symptom.** A node returned after the honest members had pruned its next blocks. One faulty member served it a genuine checkpoint every 2 s. After 182 s it was 4 minutes behind, and its member could not pay.

**Cause.** Every new head restarted the timeouts after which a node takes a snapshot, however slowly it came.

**Fix.** Once more than a third of the signers have pruned what the node needs, a replay below twice the ledger's speed counts as no progress. The timeouts are the same: one minute, or five at a node that keeps all history.

**Rejected.** Applying that to every replay. An honest one at full load can be that slow while the signers hold everything, and a snapshot would cost it a restart and a backfill.

**Cost.** A node whose only source is an honest, slow member now takes a snapshot, and backfills its own entries.

**Test.** `TestSlowReplayOfPrunedHistoryEndsInASnapshot` fails without the fix. The tester's script passes.

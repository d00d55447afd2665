# One lost memo leaves a permanent gap after a snapshot

Found by an independent tester (a model), testing the fixes of storage and recovery. It is open.

**Symptom.** A ledger had [continued without one memo](newest-backup-of-subscriber-is-lost.md). Its debtor then lost its disk again, after every node had pruned. That node's gap of 26 entries never closed, so its events got 410 and it refused payment files.

**Cause.** The backfill takes no page that lacks an envelope of the member, and its count of the member's entries then never completes.

**Why it is open.** A faulty source must not be able to strip a memo. The backfill therefore needs evidence that no keeper has the envelope, and a way to add it later. Both are new protocol steps.

**Test.** `TestKnownIssueOfALostMemoStillShows`.

# After a loss of every disk, a memo that only a restored outbox had was lost

Found by an independent tester (a model), testing the fix of [lost-memo-leaves-permanent-gap](lost-memo-leaves-permanent-gap.md). The reproducer is `memo-in-restored-outbox-is-lost`.

**Symptom.** The debtor's backup had 20 pending transfers. Only a third member's later backup had their entries, without the memos. After the restore of all nodes, both parties showed `is_memo_unreadable`.

**Cause.** The replay and the backfill took envelopes only from peers and from the member's history. The outbox dropped each record once its ID had an entry.

**Fix.** At each start, the outbox keeps the envelopes of its pending attempts. If the history has a gap, it also keeps those of the ended attempts in its log, because the installation of a snapshot ends them before the backfill runs. It drops them once the node is ready and has no gap.
A finalized block that lacks an envelope of the member, and such an entry of the backfill, get it from there if it matches the descriptor's hash. The creditor then gets it from the debtor's blocks, or through the archive. No message or file changed.

**Cost.** A node with a gap holds up to 128 MiB of envelopes from its log until the gap closes.

**Later.** An unauthenticated backup and a further restart [lost such memos too](restart-drops-restored-memos.md).

**Tests.** `TestReplayTakesAMemoFromTheRestoredOutbox`, `TestBackfillTakesAMemoFromTheRestoredOutbox`.

# After a loss of every disk, a memo that only a restored outbox has is lost (open)

**Found by** an independent tester (a model), testing the fix of [lost-memo-leaves-permanent-gap](lost-memo-leaves-permanent-gap.md).

**Symptom.** The debtor's backup had 20 pending transfers. Only a third member's later backup had their entries, without the memos. After the restore of all nodes, both parties showed `is_memo_unreadable`.

**Cause.** Not traced. A replay and a backfill seem to take envelopes only from blocks, archives and a party's history, and the outbox drops a record once its ID has an entry.

**Open.** No code was tried.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/memo-in-restored-outbox-is-lost`.

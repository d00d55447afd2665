# A further restart, or an unauthenticated backup, lost a memo that only a restored outbox had

Found by a developer (a model), reading the fix of [memo-in-restored-outbox-is-lost](memo-in-restored-outbox-is-lost.md). It has no reproducer; tests with whole nodes showed both cases.

**Symptom.** After a loss of every disk, the debtor's entry had no memo although its backup's outbox had it.

**Causes.**

- A snapshot's installation ends the restored attempts, so the next commit deleted their log segments. Their envelopes were then only in memory, and a restart before the backfill dropped them.
- `restore` moves the outbox of an unauthenticated backup to `unconfirmed/`, which nothing read.

**Fix.** A node that starts with a gap keeps its log from the first envelope whose entry it lacks, until the gap has closed. At each start it also reads the envelopes in `unconfirmed/`, and nothing else there.
An envelope is used only if it matches the hash in a final entry, so an altered one has no effect. A read error there is a warning. No message or file changed.

**Cost.** A node with a gap keeps up to 16 more segments of its log, which is 128 MiB, and reads them at a start. While `unconfirmed/` exists, each start reads its log, and holds up to 128 MiB of its envelopes until the node is ready without a gap.

An independent tester (a model) measured the start of a node with a lasting gap, on busy cores: 5 s after 500,000 transfers, and 17 to 23 s after about a million, against 0.8 s after 420,000 before the fix.
Each start looks up every operation of the kept segments. The fix stays, because a lost memo is worse.

**Limit.** A gap may never be filled, so a segment is deleted once 16 later ones follow it. A memo is thus still lost if its node logs 128 MiB of further operations and then restarts, all before the backfill reaches that entry.

**Tests.** `TestBackfillAfterAFurtherRestartTakesAMemoFromTheRestoredOutbox`, `TestReplayTakesAMemoFromTheOutboxOfAnUnauthenticatedBackup`, `TestEnvelopeOfAnEntryInAGapSurvivesRestarts`, `TestLastingGapRetainsABoundedSegmentCount`,
`TestUnauthenticatedOutboxSuppliesOnlyEnvelopesThatMatch`, `TestUndecodableUnauthenticatedOutboxDoesNotStopTheService`.

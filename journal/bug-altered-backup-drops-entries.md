# A backup without one of its payments was accepted

Found by an independent tester (a model), testing the known issues. The reproducer is `altered-backup-drops-entries`.

**Symptom.** A pruned debit and credit of equal amounts were removed from an unsigned backup. The restored node had no gap, and paid
the ID again.

**Cause.** The verification proves that each entry exists, but cannot prove that none is missing from a pruned range.

**Fix.** After an unauthenticated restore, each pruned range is a gap. Its entries stay, with their look-ups and receipts. The backfill
compares each page with them. If they differ, it logs the right ones and the node reopens its stores, where
[`RepairLog`](bug-upgrade-and-backfill-lose-entries.md) drops the superseded ones.

**First attempt.** The restore itself made the gap. An isolated node then refused the statements of a genuine 0.1.0 backup for good
(`TestReleasedBackupRestores`). Now the first start makes it, unless the operator has deleted `snapshots/unconfirmed`, which was
already the way to vouch for a backup.

**Open.** The backup's ID index is still trusted. A forger who also removes the ID from it can have it paid again if it is outside the
duplicate window and the index claims to cover it: until the backfill ends, or for good if the index claims all history (reasoned).
The index would have to be compared with the IDs of the attested snapshot.

**Cost.** Such a node downloads the pruned ledger again. Until then it has the limits of any gap, and they stay if no member holds the
range. Each altered page costs one rewrite of the log.

**Tests.** `TestBackfillCompletesAnUnverifiedHistory`, `TestPrunedHistoryOfAnUnauthenticatedBackupIsAGapFromTheFirstStart`.

# A backup without one of its payments was accepted

Found by an independent tester (a model), testing the known issues. The reproducer is `altered-backup-drops-entries`.

**Symptom.** A pruned debit and credit of equal amounts were removed from an unsigned backup. The restored node had no gap, and paid
the ID again.

**Cause.** The verification proves that each entry exists, but cannot prove that none is missing from a pruned range.

**Fix.** After an unauthenticated restore, each pruned range is a gap. Its entries stay, with their look-ups and receipts. The backfill
compares each page with them. If they differ, it logs the right ones and the node reopens its stores, where
[`RepairLog`](upgrade-and-backfill-lose-entries.md) drops the superseded ones.

**First attempt.** The restore itself made the gap. An isolated node then refused the statements of a genuine 0.1.0 backup for good
(`TestReleasedBackupRestores`). Now the first start makes it, unless the operator has deleted `snapshots/unconfirmed`, which was
already the way to vouch for a backup.

**The ID index.** At first the backup's index was still trusted, so a forger who also removed the ID from it had it paid again. Now
look-ups ignore the index below the base (`state/unverified-ids`), and use the member history once the backfill has compared it. From the
base on, the restore checks the index against every entry. Taking the IDs of the attested snapshot was rejected: a later attestation does not
cover IDs that have left the duplicate window since. Execution still uses the whole index, and a forged one there stops the node at the
first certificate that differs. Such a node refuses new payments until its backfill ends, also on a ledger younger than that window.

**Cost.** Such a node downloads the pruned ledger again. Until then it has the limits of any gap, and they stay if no member holds the
range. Each altered page costs one rewrite of the log.

**Tests.** `TestBackfillCompletesAnUnverifiedHistory`, `TestPrunedHistoryOfAnUnauthenticatedBackupIsAGapFromTheFirstStart`,
`TestForgedIDIndexNeitherHidesNorInventsAPrunedPayment`, `TestIDIndexThatLacksAHeldEntryFailsVerification`.

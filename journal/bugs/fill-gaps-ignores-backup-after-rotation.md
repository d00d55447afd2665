# `restore --fill-gaps` took nothing from a backup after a key rotation

**Found by** an independent tester (a model), testing the fixes of storage.

**Symptom.** After new keys of all purposes, a pruning node could not fill its gap from its own backup.

**Cause.** The pruned history of an unauthenticated backup counts as a gap. The override of a plain restore, deleting `snapshots/unconfirmed`, is out of reach in the temporary directory.

**Fix.** `--assume-unaltered` does that, and the error and the runbook name it. It cannot be the default, since nothing proves that the file has all entries. The reproducer passes with the flag.

The import also dropped the disputed ranges of the backup, so their times looked confirmed. It now marks each that holds an imported entry, before it adds the entry.

**Cost.** A range is marked whole, even if the gap covers only a part of it.

**Tests.** `TestUnsignedPrunedBackupFillsAGapOnlyIfAssumedUnaltered`, `TestGapsFilledFromABackupKeepItsDisputedTimes`.

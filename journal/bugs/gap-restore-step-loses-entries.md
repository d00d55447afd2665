# The last step for a gap removed confirmed entries

Found by an independent tester (a model), testing storage. The reproducer is `gap-restore-step-loses-entries`.

**Symptom.** The runbook said to restore a backup that covers the gap. That replaced the data directory, and the entries since the
backup became a new gap.

**Cause.** Nothing could read a backup without replacing the state.

**Fix.** `lindqvist restore --fill-gaps` extracts and authenticates the backup beside the stopped node's stores, and copies the
member's entries and their proofs into the gaps. The runbook names that. An unauthenticated backup supplies only the ranges of which it
has every entry. The reproducer follows the old step, which still replaces the directory, so it was checked with the new step in its
place.

**Cost.** Temporarily the space of the backup. A moved data directory cannot be read in this way.

**Tests.** `TestGapsAreFilledFromAPrunedBackupAcrossPowerLoss`.

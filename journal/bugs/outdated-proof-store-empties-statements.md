# An outdated proof store emptied the statements of closed periods

Found by an independent tester (a model), testing the archive and recovery. The reproducer is `outdated-proof-store-empties-statements`.

**Symptom.** With an empty or outdated `state/archive/`, a statement had no entry and a wrong opening balance.

**Cause.** The start tested only that the directory exists, and a missing key meant that the member had no entry.

**Fix.** Every synced write of that database raises a counter in it, and the [extents](truncated-history-hides-backfilled-entries.md) state the count on which the coverage relies. A mark of an unknown outcome requests a savepoint, so it is covered too. Without extents, the member's first and last pruned entries must have their keys. The manual names the two directories apart.

The counter covered a backfill only from the next savepoint on, while the member history closed the gap at once. A start therefore also requires the key of the lowest entry that each stored gap has gained. A correction of times requests a savepoint.

**Rejected.** The base height in each pruning step would not cover backfills, marks and corrected times.

**Cost.** A pruned node opens that database at every start, and reads one key per synced write.

**Tests.** `TestOpenRefusesAnOutdatedOrEmptyArchive`, `TestOpenRefusesAnArchiveWithoutTheMarksOfUnknownOutcomes`. `TestOpenRefusesAnArchiveFromBeforeABackfillThatNoSavepointFollows`, `TestOpenRefusesAnArchiveWithoutTheCorrectedSlots`.

# An upgrade and a backfill hid confirmed entries

Found by an independent tester (a model), testing storage. The reproducer is `upgrade-and-backfill-lose-entries`.

**Symptom.** On a 0.1.0 node with a gap, the credits before the gap vanished from statements after the upgrade and the backfill, and
events came out of order.

**Cause.** The conversion packed the entries from both sides of the gap into one record. The index orders records by their last
position, so the backfill sorted before that record, and every read assumes disjoint ranges.

**Fix.** `memberhistory.RepairLog` runs before the history opens, once per installed snapshot. It checks that the forward records are
contiguous, and rewrites the log if a record with entries crosses a bound of a gap or of a backfill record. That covers a fresh
conversion and a log that 0.2.0 has already backfilled. The new log is built beside the old and switched by a rename. `Backfill` checks
for an overlap before it writes.

**Rejected.** Passing the gaps to the conversion repairs no existing log. Tolerating overlaps in the reads would need a merge in each
of them. A record type that supersedes another would be a new disk format.

**Cost.** A node that has installed a snapshot reads its history log twice at the next start. A rewrite needs as much free space as
`state/history.v2/log/`, and rebuilds the index. The record format is unchanged.

**Tests.** `TestBackfillOfAConvertedHistoryKeepsTheEntriesAroundItsGaps`, `TestOpenRepairsOverlappingRecordsAcrossPowerLoss`.

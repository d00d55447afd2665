# A subscriber that became a signer deleted unconfirmed entries

Found by an independent tester (a model), testing storage and the archive. The reproducer is `new-signer-prunes-unconfirmed-entries`.

**Symptom.** After a change of the committee without restarts, the new signers pruned 100 entries without a copy while the keepers were down.

**Cause.** A subscriber marked its entries as filtered in advance, up to the segment's end, and only a restart cut that mark back. Pruning skipped marked entries.

**Fix.** No position is marked before its commit, and the marks of 0.4.0 are derived again. Pruning also keeps marked entries until they are confirmed. See [the design](restarted-keeper-claims-missing-memos.md).

**Cost.** None beyond that design's.

**Tests.** `TestNewSignerKeepsUnconfirmedEntries`. `TestEntriesCountAsWholeFromTheGainOfARoleOn` now gains its role by a vote; it only changed its blocks before.

# Pruning stopped after a fallback to a snapshot

Found by an independent tester (a model), testing storage. The reproducer is `pruning-stops-after-snapshot-fallback`.

**Symptom.** A node deleted nothing until the newest entry from before its outage was older than the retention period.

**Cause.** A range from before a snapshot could be removed only whole, and while it remained no block could be deleted.

**Fix.** `Prune` advances the base of the oldest such range. Its own entries are archived already, so only the frontier is read. Blocks
are deleted up to that base.

**Cost.** The range's ID index stays until the whole range is removed.

**Tests.** `TestPruningContinuesWithinARangeFromBeforeASnapshot`.

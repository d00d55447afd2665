# One expiry had two events after a restore

Found by an independent tester (a model), testing storage. The reproducer is `restore-repeats-expiry-event`.

**Symptom.** The node stored its own expiry for an attempt whose marker was in a gap, and the backfill added the marker's event.

**Cause.** A marker that was not held counted as one without an attempt.

**Fix.** The record waits for the backfill, unless `accept_unverifiable_ids` states that none will come.

**Cost.** The look-up gives 410 meanwhile. Second events that are already stored stay, since consumers hold their cursors.

**Tests.** `TestExpiryWhoseMarkerIsInAGapHasOneEvent`.

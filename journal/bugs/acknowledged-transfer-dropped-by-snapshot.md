# An acknowledged transfer vanished after a snapshot

Found by an independent tester (a model), testing storage. The reproducer is `acknowledged-transfer-dropped-by-snapshot`.

**Symptom.** A node returned through a snapshot after more than the duplicate window. Its pending transfer gave 404 after the backfill, with no marker and no event.

**Cause.** The sweep at the start ended every attempt whose lifetime was in the gap.

**Fix.** The record waits while [`Store.ResolveID`](../decisions/payments/id-resolution.md) is unknown, look-ups give 410, and the sweep runs again when a gap closes. An attempt that 0.2.0 dropped comes back if it is still in the log.

**Cost.** Such records count toward the size of the outbox until the backfill ends.

**Tests.** `TestAcknowledgedTransferOutlastsAGap`.

# Two IDs that differ by the marker mask failed every audit

Found by an independent tester (a model), testing access control. The reproducer is `audit-fails-after-marker-id-pair`.

**Symptom.** The audit of an unaltered export reported a double payment.

**Cause.** The ledger reads the toggled ID only if the member may have a marker in the window. The audit always read it.

**Fix.** Both now call `Records.MayHaveMarker`. Nodes also refuse the second ID.

**Cost.** None.

**Tests.** `TestAuditPassesWithIDsThatDifferByTheMarkerMask`.

# A successor's payments file lacked cancelled rows

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A successor refuses a row that equals an old transfer, paid or not, since its retry may have paid. A cancelled row was missing from that check.

**Cause.** `export-payments` read only entries of the kind transfer.

**Fix.** It also looks up cancellations and [expiry markers](successor-pays-expired-id.md), and adds those that hold a transfer. A rejected row that a node of 0.3.0 does not describe is still missing.

**Test.** `TestPaymentsFileHasACancelledRow`.

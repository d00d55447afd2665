# A pacs.008 settled after its deadline

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `paid-after-message-deadline`.

**Symptom.** It was sent during a stall, and paid after its `RjctTm`.

**Cause.** A deadline beyond the default lifetime was left to the node's default, which starts later.

**Fix.** A payment with a deadline always has an explicit expiry.

**Cost.** The lifetime of such a row starts with the plan, so a row that waits longer than that needs a rerun.

**Tests.** `TestExpiryIsNeverLeftToTheNodeIfAMessageHasADeadline`, `TestDeadlineBoundsTheExpiry`.

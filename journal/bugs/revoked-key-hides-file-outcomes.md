# A revoked payment key hid a file's outcomes

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** After the revocation, rejected rows read `unknown`, and a pacs.008 got 403 instead of a report.

**Cause.** The barrier before an unpaid report signs a note.

**Fix.** A node that cannot sign with the registered key waits for a checkpoint of the current time instead, as a suspended member's does. That barrier depends on the signers' clocks.

**Test.** `TestMessageGetsItsReportAfterARevocationOfThePaymentKey`.

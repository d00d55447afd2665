# The removal of a lost node let an approver's revocation succeed while its counter leg could pay

**Found by** an independent tester (a model), testing the fixes of tokens and revocations.

**Symptom.** On protocol version 4, a secondary took an approval and signed its counter leg while the primary was down. It was then lost and removed. The approver's revocation got 200, and the exchange of 90,000 EUR was final afterwards.
Without the removal it got 503.

**Cause.** The revocation waits for the approvals of every other node ([approver-revocation-misses-cut-off-node](approver-revocation-misses-cut-off-node.md)), and a removed node did not count.

**Fix.** A removal is a gap in the records that ends at its time, like a restored tokens directory. A replaced machine needed no change, because its new store reports when it began.

**Cost.** On version 4, the revocation of an approver that is older than a removal takes effect, but gets 503 until `max_lifetime_ms` after that removal, or until the payment key is revoked. Version 5 needs no record.

**Test.** `TestRevocationOfAnApproverCoversTheCounterLegOfARemovedNode`.

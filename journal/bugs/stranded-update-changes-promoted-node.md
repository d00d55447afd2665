# Bug: stranded-update-changes-promoted-node

**Found by** an independent tester (a model), testing promotions and the runbook.

**Symptom.** A key rotation was pending at a primary that was cut off and crashed. The operator promoted the secondary. The old machine returned within `max_lifetime_ms`, and its rotation
replaced the promoted node's keys. That node stalled, and the old machine paid. Likewise, a promotion that is pending at one node can [revert one at another](repeated-promotion-demotes-node.md).

**Cause.** An update names a node by its role, and the ledger resolves the role at execution. `checkPromotionOrder` runs only at admission, and reads only that node's outbox.

**Open in release 0.3.0.** No fix was built. A check before each resend would not suffice: the returning node may not know of the promotion yet, and the signed batch may already be in a block or at a producer.
Only the ledger can reject it reliably, which needs a new protocol version. The manual has the operator keep the failed node stopped until the action has expired.

**Ended** by [protocol version 4](../decisions/security/fences.md).

# A batch with an undated ID cannot fail over

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** While its own node is down, a signing client cannot pay through another member's node with a UETR or another undated ID, as it could in release 0.3.0. On an upgraded ledger, a node that had pruned old IDs refused dated ones too.

**Cause.** Only a node with the member's history can tell that such an ID is unused, and another member's node may lie.

**Fix.** Partial. A pruning node of an upgraded ledger now takes dated IDs that have [the suffix](unverifiable-id-pays-twice.md).

**Open.** Undated IDs still need the member's own node, and version 5 [enforces that](../decisions/payments/attested-ids.md). When that node is down, no single party that the member trusts knows its old IDs. A client's own statement was the
`not_sent_before` of release 0.3.0, which paid twice. What remains is a certificate of more than a third of the signers, all of which would have to keep every ID forever. That is a new feature, and was not built. A secondary node gives failover for every ID.

**Tests.** `TestIDThatVersion3PaidAheadOfItsTimeIsNotPaidAgain`. `TestKnownIssuesOfTheAPIStillShow/failover-refused-for-undated-ids` shows what is open.

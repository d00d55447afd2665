# An approved payment could be sent with another label

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** A payment that was approved with the label `invoice 17` became final with another label.

**Cause.** The API had its own definition of an operation's content, which dropped every extension.

**Fix.** `outbox.EncodeContent` defines it, in the package that compares repeats. IDs of approvals without a label stay the same. Those with a label that 0.2.0 stored [needed a second fix](upgrade-forgets-labeled-approval.md).

**Tests.** `TestApprovalCoversOnlyItsLabel` failed before. The reproducer gets 403.

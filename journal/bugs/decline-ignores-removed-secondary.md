# A decline succeeded once the node that had used the approval was removed

Found by an independent tester (a model), testing a record of clients' requests.

**Symptom.** A secondary signed an approved counter leg, and failed before it replicated that use. The decline at the primary got 503, and 200 after `remove-secondary`. The exchange then became final.

**Cause.** Only the current nodes had to confirm a decline. A node whose tokens directory was lost or copied also confirmed it, without its record of the use.

**Fix.** An approval is untracked, like one that [release 0.2.0 has held](decline-misses-old-secondary-payment.md), if a record of its use may be lost:

- Another node's identity key has left the configuration since 12 s before the approval's request, and had not confirmed the decline. The epochs show that, so nothing is stored.
- The approval reaches a store that began after its request, or is in a copied directory.

The decline of an untracked approval is stored and takes effect, but gets 503. No format changes.

**Cost.** Those declines get 503 until the approval expires, at most 24 hours later. That includes the approvals from before a node was added or another node's identity key was rotated, since neither differs from the replacement of a machine.

**Tests.** `TestDeclineFailsOnlyIfARemovedNodeMayHaveUsedTheApproval`, `TestDeclineFailsIfAReplacedNodeMayHaveUsedTheApproval`, `TestApprovalThatPredatesThePeersStoreIsUntracked` and `TestApprovalInACopiedDirectoryIsUntracked`. The reproducer gets 503.

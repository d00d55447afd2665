# After a lost machine, a revoked token created a valid one

**Found by** an independent tester (a model), testing signers.

**Symptom.** With an old tokens directory and an empty disk, a revoked token created a successor after 30 s without peers. That paid 900,000 USD.

**Cause.** The stall timeout turned `syncing` into `stalled`, and `isOnlyNode` then trusted an empty ledger.

**Fix.** `isOnlyNode` needs `HasCaughtUp`, which no timeout sets. That covers approvals and fences too. A successor also [ends with its creator](removed-secondary-keeps-tokens.md).

**Cost.** A member's only node that restarts during a stall lets named tokens read, but change nothing until finality resumes.

**Test.** `TestNoRouteLetsAnUnconfirmedTokenChangeAnything`, whose node has restarted in a stall.

**Declines.** Without a final cancellation, such a node still confirmed a decline from its own ledger and tokens directory, which can both predate the payment or a second node. It now responds with 503 until it has caught up.
The test is `TestNodeThatHasNotCaughtUpConfirmsNoDeclineOrRevocation`.

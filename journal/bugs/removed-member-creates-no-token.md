# A removed member with a secondary could create no token

Found by an independent tester (a model), testing tokens and approvals. No release has it.

**Symptom.** Every `POST /v1/tokens`, as for an auditor, got 503 after 12 s.

**Cause.** The creation [waited for a new checkpoint](token-created-at-stale-node-is-revoked.md), which a removed member's node never receives.

**Fix.** A node whose ledger has its member as removed does not wait, because it executes no further revocation. A suspended member's nodes receive checkpoints, and still wait.

**Cost.** None.

**Test.** `TestInactiveMemberWithASecondaryCreatesAToken`. The reproducer gets 200.

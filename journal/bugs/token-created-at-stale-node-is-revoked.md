# An earlier revocation ended a token that a cut-off node created

Found by an independent tester (a model), testing a record of clients' requests.

**Symptom.** While a secondary was cut off, `payroll` was revoked at the primary and then created at the secondary. After the partition the new token got 401.

**Cause.** A token records its node's ledger size, which preceded the revocation. The [earlier fix](token-created-while-syncing-is-revoked.md) covered only a `syncing` node.

**Fix.** One of a member's several nodes creates a token only after it has committed a checkpoint whose slot began after the request. It gives 503 after 12 s without one.

A check of readiness would miss the first seconds of a partition. Comparing the token's creation time with the revocation's would let a fast clock exempt a token from it.

**Cost.** At a member that has or had a secondary, a creation takes about as long as a payment's finality, and fails during a stall.

**Test.** `TestOneOfSeveralNodesCreatesATokenOnlyAfterANewCheckpoint`. The reproducer gets 503.

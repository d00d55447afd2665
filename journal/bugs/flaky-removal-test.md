# A test expected that a removed node has no connection

**Found by** a model that repeated the commands' full tier.

**Symptom.** `TestMembersFollowTheGovernanceManual` timed out in 1 of 30 runs, because the removed member's node still heard one peer after two minutes.

**Cause.** That node executed its removal about 150 ms after the others. A node that dials in this interval is accepted, because a removed member may read the ledger up to its removal, and a removed signer keeps its connections.
With an injected delay of 1.5 s, it kept all four peers in 2 of 2 runs. The protocol permits that connection, so the test was wrong.

**Replacement.** The removed node must stall and name its removal, and each remaining node must list exactly the three other members as peers.
The test passed 8 of 8 runs, and 2 of 2 with the delay. It fails if the transport treats a removed member as active. It no longer checks that the old connections close.

## Failures on saturated cores that are not traced

| Test | Failures | Observation |
|---|---|---|
| `TestPromisesHoldWithAnOldDisk` | 1 of 33 | The restored node refused, as syncing, the repeats of two transfers that it had reported as final. Probably the rollback of its disk came later than the 3 s that the checker allows. A forced state of syncing, a partition and a slow link after the restore gave no such refusal in 16 runs. |
| `TestNodeStartsFromASnapshotUnderLoadBesideAByzantinePeer` | 1 of 21 | The first wait for the remaining gap timed out, and the nodes' logs were not kept. That step then passed 182 of 182 runs. |
| The three tests on real packets | 3 of 89 | They exceeded their limits while their cores were overloaded, as [before](packet-test-fails-under-load.md). |

Beside a whole run of the CI, the first test then passed 60 of 60 runs, and the second 30 of 30.

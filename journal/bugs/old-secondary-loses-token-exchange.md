# During an upgrade, a member that had replaced its administration key shared no tokens

**Found by** an independent tester (a model), testing the fixes of tokens.

**How it showed.** With one node on 0.2.0, a decline at that node succeeded and the upgraded node paid. A new token got 401 at the old node.

**Cause.** [An earlier fix](replace-keys-leaves-foreign-secondary.md) needs a proof from such a node, which 0.2.0 cannot send.

**Fix.** Revocations of known tokens and declines of known approvals are taken from any node of the member. New tokens and approvals still wait until both nodes are upgraded, which the changelog says. Taking a known token's hash as the proof was rejected: a foreign node that had connected once would have it.

**Tests.** `TestUntrustedPeerCanOnlyRemoveAuthority` failed before. In the reproducer the declined payment is refused, and the new token still gets 401 at the node of 0.2.0.

## A second attempt

One hash is a safe proof: that of a valid token which 0.2.0 created after the replacement. A node that has it took part in the exchange after the replacement, when it could create any token.
Nodes accept that proof until protocol version 3, which 0.2.0 cannot run. The reproducer then passes (`TestOnlyAValidTokenOfTheLastReleaseProvesAnEarlierExchange`).

Without such a token, a genuine node of 0.2.0 cannot be told from a thief's. Sending it the tokens anyway was rejected: a token's hash keys the IDs of its approvals and of its revocation.
The expected-failure script now creates its token before the replacement.

# Tokens that expire, beside a release that ignores the expiry

**Status:** In force.

**Problem.** A trial as a new user found that tokens cannot expire, which a bank's security review requires. A member's nodes replicate tokens as JSON. The source of
release 0.3.0 shows that it drops unknown fields, stores the rest and forwards it. With only a new field, it would accept the token forever, even after its upgrade.

| Option | Result (by reasoning; only the last was built) |
|---|---|
| Revoke the token at its expiry. | A revocation rejects pending payments with `DS02`, and an old node that is cut off never learns of it. |
| A new message type or list for these tokens. | An old node ignores it, so it can neither list nor revoke the token, and gives its name to another. |
| Refuse an expiry until every node is upgraded. | A node can be registered or rolled back later. |
| **Hash the secret of an expiring token with SHA-512/256, not SHA-256.** | An old node lists and revokes the token, but no secret matches it there. |

A first idea, SHA-256 of a prefix and the secret, is wrong: the holder could present that concatenation to the old node.

An upgraded node can hold the record without its expiry. It refuses that token until a node with the whole record sends it, within 2 s. A merge only adds an expiry.

The expiry is compared with the later of the node's time and the ledger's, so a clock that is set back revives nothing. An expiring token cannot create a token that
outlives it. The name stays in use until a revocation, because fences address tokens by name.

**Tests.** `TestRelease030CannotMakeAnExpiringTokenPermanent`, `TestExpirySurvivesReplicationAndPowerLoss`, `TestExpiryEndsRequestsAndStreamsButNoPendingPayment`.

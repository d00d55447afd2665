# Transfers at a replaced secondary node got no terminal status

The remainder of [removed-secondary-acknowledges-transfers](removed-secondary-acknowledges-transfers.md), recorded by its author (a model). The reproducer was `replaced-secondary-strands-transfers`.

**Symptom.** A secondary acknowledged a transfer, and another node took its number. The transfer stayed `pending` there, and the primary gave 404 for good.
The same happened if a removed node's number was used again.

**Cause.** Peers know only the identity keys of the current epoch. The replaced node could neither learn of its replacement nor hand its attempts off.

**Fix.** A node with pending attempts and no current checkpoint opens a *handoff session* with its member's other nodes, once per second. They accept one only
from a former identity key of their own member. The session carries the same expired batches as the handoff of a removed node, so it can cause markers and no payment.

**Rejected.** Letting former keys connect as removed peers. A node that is one checkpoint behind its own key rotation would then be accepted with its old key,
and would never try the new one on that connection. Responses would also go to the node that now has the number. A session has its own ALPN value, and no peer state.

**Cost.** In a stall, each node with pending attempts makes one refused TLS handshake per second with another node of its member. The replaced node must run until the attempts
have expired, and needs a node of its member whose key and address it knows. It keeps reporting `pending`, in the state `stalled`; the member's other nodes have the outcome.

**Tests.** `TestTransferAtAReplacedSecondaryExpiresAtThePrimary`, `TestTransferAtARemovedSecondaryExpiresAfterItsNumberIsReused`, `TestOnlyAReplacedKeyOpensAHandoffSession`,
`TestOnlyFormerIdentityKeysOfTheMemberCountAsReplaced`. The reproducer passes.
